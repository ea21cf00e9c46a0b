# Third links come only from the budget

## Problem

Two consumer groups on a topic connect all its traffic. No limit cut a group below 1,000 members, so every record of that topic stored 1,000 outside the budget:
40 million members a bucket at 40,000 flows. The backlog of links grew by 1 s a second, and `status` said `ok`.

The specification now guarantees a large group only its direct links, and second links up to 1,000 members. A group of up to 1,000 is still whole, so a shard
must know that a group is large before it stores it.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Let the plan find the size, and drop members at its commit | The plan already follows links before it fetches. But the second links of 250 groups fill it, and what it commits stays. |
| Measure each group before its first indirect member | Doubles the lookups of a batch, whose producers are all leaves at two links. |
| Measure a group when it has a third link to follow | Chosen. A batch or a hub is never measured. |

A measurement is the ordinary traversal with a visitor that only counts, so it has the same reach, cache and prediction. It stops at 1,001 traces. Its result is a lower bound,
so a failed lookup needs no retry: the group then keeps more members, as before. It is not replicated.

## Second links

A truncated group must still take a trace that later links to one of its direct members, so tasks and watches have a flag for those links. The scan finds out whether a
member is direct from the stored links, and only in groups below 1,000. A plan takes all second links before any third. Otherwise planned members that the budget then
removes could have made the group look full.

A leader of format 5 adds no second link to a truncated group, so the rule applies only to buckets from format 6 on.

## Result

Three nodes on one core each of a shared machine, with data in memory. 33,000 two-span traces a second for 70 s, all on a topic with two consumer groups and batches of 100.
1,333 flows, `--window 3s --bucket 60s --lookback 30s --max-bucket-linked-traces 667000`. Per core, that is the load at which the bug was found. The load covers two
buckets. The runs alternated, and checked no answers.

| | 43a59d3 | Now |
|---|---|---|
| Members | 3.45 million, 3.45 million | 1.65 million, 1.65 million |
| CPU seconds of the nodes | 281, 277 | 160, 163 |
| The full bucket is sealed after | 33 s, 33 s, with no load meanwhile | 4 s, 4 s |
| Largest backlog in the first run | 87 s | 37 s |

Of the 1.65 million, the two budgets are 1.33 million. The measurements took about a third of the link worker's time.

In one run of 190 s, the backlog rose to between 30 and 46 s in each bucket and returned to 1 s before its end. The three full buckets were sealed after 4 s.

## What remains

- A member of these groups costs about 90 µs with its share of the measurements, three times as much as [one of a batch](link-member-cost.md). The groups exceed a plan.
- A measurement looks up about 1,000 traces for each large group, with their incoming links. Only a few of those links are needed to reach the next batch.
- A shard learns that the budget is spent from its first refusal, so it plans up to one plan of members in vain for each bucket.
- The budget goes to the groups that grow first, and not evenly to all.
