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

## Smaller decisions

- **Deep chains.** A fetch and a Raft commit for each level would take tens of minutes for 100,000 levels. Window
  lookups therefore return link targets, and a traversal descends up to 1,024 levels on lookups alone. Each level
  still costs up to three sequential lookups.
- **The bucket budget.** An equal share per shard is simple, but with 64 shards it cuts a lone group at 31,250 while
  the budget is unused. One shard per bucket instead grants cumulative reservations, which is exact and idempotent.
- **Unresolved links** are never deleted. Each row has the member counts at which it appeared and was resolved, so a
  paged read of a growing group returns members and unresolved links of the same moment.
- **Retention.** A member is at most one lookback older than its bucket, so content is deleted by time range with
  that margin, without reference counts.

## A wrong guess

I expected "a link means its target's nearest window" to be exact. A test with windows of one ID at 0 s and 14 s, a
link at 7 s and a 10 s lookback failed: when the later window opens, the earlier one is already released, so the link
joins the later window's group too. Exactness would need two lookbacks of tables. In the other direction, sealing
would have to wait one lookback for a nearer window. The nearest window is always joined, and
[the manual](../docs/link-groups.md) states that a farther one may be.

## Evidence

`TestGroupsCoverGuaranteedReach` compares random graphs with a naive enumeration of paths, on real Raft groups under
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
