# Link groups

## Problem

A representative must be stored with every trace that links connect to it, in both directions, including traces
that were dropped as repeats and traces that arrive days later. Repeats are recoverable for only one lookback. Two
batch consumers of a topic connect all its traffic, so a group can be unbounded.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Union-find over all links in the assemblers | A component spans partitions, so every link becomes a distributed union, for groups that are nearly all dropped |
| Register each stored trace ID with its partition's owner | Assemblers would hold days of state that the streams cannot rebuild |
| Traverse from each representative, and scan new links against the stored IDs | Work is proportional to what is stored, plus one filter probe per link and shard |

## Why a cursor is enough

The guaranteed reach depends on the path: a trace may open at most one lookback before the newest earlier trace of
its path. Tracking that per member would mean following a member's links again whenever a better path appears.
Working in time order avoids it. All paths whose newest trace opened before the link cursor are complete before the
cursor moves, so a member is first reached with the lowest bound that it will ever have. A task carries that bound
as its anchor, which also holds back the release of stream data.

Two orderings follow. The cursor moves only when no activated group has unfinished tasks. And a scan skips groups
whose representative is not yet activated, since their own traversal covers the range with a lower bound.

The breadth-first queue is replicated, so memory is bounded by a batch and a new leader continues mid-group. Direct
links have their own queue, which is what makes them come first across batches and scans.

## Deep chains

A fetch and a Raft commit for each level would take tens of minutes for 100,000 levels, so window lookups return link
targets and a traversal descends on lookups alone. That still took three sequential round trips a level. Following the
chain at the partitions' owners would not help, because each level is at another node.

A traversal now reads an ID's windows and incoming links together, and caches them until the cursor moves. When it has
spent as long on sequential lookups as a bulk read would take, it reads up to 262,144 links that arrived near its
frontier, searches them locally, and looks up the next 8,192 IDs at once. The guess only fills the cache.

| `TestLinkChainOfMaximumDepthIsStoredWhole`, 3 nodes on 3 cores, alternating | Seconds from the last request to sealing |
|---|---|
| Three round trips a level | 93, 87, 90 |
| Cache and prediction | 12, 10, 14 |

Up to 7 s of each is the rest of the bucket and the window. Not measured: a chain among hundreds of unrelated links for
each level, where a sample reaches fewer levels and the cost approaches one round trip a level.

## Smaller decisions

- **The bucket budget.** An equal share per shard is simple, but with 64 shards it cuts a lone group at 31,250 while
  the budget is unused. One shard per bucket instead grants cumulative reservations, which is exact and idempotent.
- **Unresolved links** are never deleted. Each row has the member counts at which it appeared and was resolved, so a
  paged read of a growing group returns members and unresolved links of the same moment.
- **Retention.** A member is at most one lookback older than its bucket, so content is deleted by time range with
  that margin, without reference counts.

## The nearest window

The first version could join a farther window of a reappearing ID. With W the window, L the lookback and G = W + L,
a source at s and target windows at a <= s < b, there were three causes.

**The earlier window was already released.** A recoverable source is up to L before the cursor, and a is up to L before
that. Keeping the trace table for 2L would add about 33 bytes to each in-flight span. Instead the target's partition
writes the age of the target's newest window into each incoming link (1 to 3 bytes of scratch file). A takeover must
know whether a span at a opened a window, so indexes are kept for 3L + W instead of 2L + 2W: 930 s instead of 660 s.

**The later window had not opened.** Since b >= a + G, a window within G/2 is final at once. Otherwise it is final at
2s - a, and the link waits in a deferred task, whose anchor keeps everything behind it recoverable.

| Option | Assessment |
|---|---|
| Store the traces behind each waiting link as a hidden group, and merge it when the link is final | Holds no stream data, but the hidden groups of one batch consumer overlap: 5,000 links times 100,000 traces. Not built. |
| A row for each waiting link | A repeat with 100,000 links in 40,000 groups escapes the bucket's budget. Not built. |
| A task for each member with waiting links, which follows them again | Chosen. Reading a hub's links stops at the first page that waits. |

A deferred task breaks the time order above: a later path can reach a member first. So while one exists, every visit
uses the lowest anchor of the shard's link tasks.

**Two old windows were both stored**, perhaps in different shards, and a late link joined both. A link to a window more
than L old now asks every shard for the target's stored windows. I found this only when the model test got an upper bound.

The first version of this fix lost links, in about one simulation seed of 3,000 (2460259 at 788a555). I had assumed that
every source opens before the link cursor, but a batch of claims from a backlog is activated by its oldest interval. Such
a representative's links are now deferred until the cursor has passed it.

### What cannot be exact

Take the defaults, a stored window at a = 0, a source at s = 290 s, and a bucket that ends at 291 s. In history 1 the ID
never returns, so the guaranteed reach requires the two to be joined by 411 s. In history 2 the ID opens again at 500 s,
which is nearer. The histories are equal until 411 s, so any implementation joins a in history 2 as well, and P3 forbids
removing it. P2 to P4 win: the link joins a, and then b too. The wait ends 45 s after the bucket, not 120 s, because
the link cursor moves in steps of 20 s and a failure may add 55 s of lag before the cluster refuses spans.

### A link to a window more than a lookback old

At first such a link waited for L at most, and then joined a although a nearer b could still open before the deadline.
That was a wrong answer. The full wait lasts up to a bucket and 45 s, whatever L is, and s must remain recoverable
together with everything behind it.

| Option | Assessment |
|---|---|
| A longer deferred task | One link makes every node keep 645 s more of streams with the defaults, where 370 s is normal |
| A hidden group for each source | Connected sources each store the same component. Not built. |
| A hidden group for each record, merged whole | Wrong if only some of its sources are cancelled. Not built. |
| One provisional group for each shard and bucket, with its edges | Chosen. A trace is stored once, and the edges tell which traces belong to which source. |

The provisional group has a key beyond every bucket, so scans, watches and deferrals grow it like any other. A pending
link names two windows and no record, so a target in 40,000 groups costs one row. Each scan looks for a nearer window in
its own range. When the link is final, the target's groups get an ordinary task that adds s, and a traversal follows
stored edges as well as live links. Pending links hold the sealing of their bucket, but not the release of streams.

Two cases use the longer deferred task, so they cost disk space but no answer. Beyond 100,000 traces the component may be
all of a topic's traffic, and a copy in each shard would be larger than the streams. And a representative from a backlog
can find a source whose reach is longer than that with which the provisional members were followed.

### A forgotten window

Suppose that a is stored, b is dropped as a repeat, and s opens more than L after b has closed. The link joins a. The
specification allows that. It defines `lookback` as "how long a trace stays recoverable and recognisable after its window
closes", so b is neither when s opens. Only a stored trace is known for longer: "A trace that links to a stored trace joins
its group however much later it comes, until retention ends."

To withhold s from a, the cluster would have to recognise b for up to `retention`, 7 days instead of 5 minutes, by matching
every new window against the stored IDs of every shard. The link would then join nothing, and s would be dropped. So I read
"A link means its target's nearest window" as ranging over the stored windows and those that closed at most L before the
source. Late spans of b do not extend that. `TestDroppedWindowIsRecognizedForOneLookback` checks the last millisecond of that.

## Evidence

`TestGroupsCoverGuaranteedReach` compares random graphs with a naive enumeration of paths, as a lower and an upper
bound, on real Raft groups under
crashes, isolation and failing lookups, with data released as early as the cursors allow. Planted defects:

| Defect | Seeds that fail, of 12 |
|---|---|
| The lookback bound excludes its last millisecond | 11 |
| A link at the first millisecond after the window counts | 10 |
| A watch ends one millisecond early | 4 |
| Scans do not skip groups that are not activated | 0 |

No test catches the last one. The Bloom filter lacks those representatives too, so the check matters only for a
false positive or an ID that another group has.

Over 120 seeds the test found a livelock: with 8% of lookups failing, a deep traversal was discarded at every
failure and never finished. A traversal now commits the levels that it has followed before it returns the error.
