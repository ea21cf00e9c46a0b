# Links at 20 million spans a second

## Problem

On [real machines](where-the-time-goes.md), the link backlog grew at the rate of the clock while the machines were idle. A review had also calculated that the filter of
stored IDs saturates, and that merges of the trace index have no largest size. None of this shows on one machine, so this entry is mostly calculation.

## What the target needs

A bucket has 480 million traces. Its 400,000 flows and an estimated 700,000 incomplete shapes have 6.4 members each, as 5% are in a batch of 129.

| Work in a bucket | Count | µs each | Cores |
|---|---|---|---|
| Members, if they share their requests | 7 million | [75](compact-traces.md) | 0.9 |
| Recurring records | 1.1 million | About 100, from profiles | 0.2 |
| **Reading a request for one or two fragments** | 24 to 39 million | About 60, on a busy machine | **2.4 to 3.9** |
| Every shard's leader testing every link target | 36 million, 16 times | 0.07 | 0.07 |

That is 3.6 to 5.1 of the 30 cores, and about 45 GB of store a bucket. Members are 1.5% of the traces, so nearly each of their fragments is alone in its request. Such a read opens
the log, reads and checks the record, decodes all its rows and decompresses all its literals. The two largest parts were decompressing, with 24 µs, and the read itself, with 13. Agents compress
literals with zstd, which costs more and was not measured. Only a log in which a part of a request can be read would remove this.

## Changes

| Change | Reason | Gain |
|---|---|---|
| The second batch of groups is sized from earlier traversals. A lookup also took 21,000 links instead of 8,192, which was undone: behind a hub, a traversal then held over 65,536 entries. | Each lookup waits for the slowest owner. A step made about 15 in sequence, and a bucket's first step about 100. With the observed p99 of 2 s, that alone explains a backlog on idle machines. This is a guess. | Calculated for both: a third fewer round trips |
| Shards align their fetches until the next step is due, not only for three intervals | Under contention they drifted apart, and read each request five times instead of under two | Not timed |
| The cache has one entry for a trace's windows and links, and the owners prefetch their tables | 12 map operations for each trace, and two cache misses | 4% with two consumer groups, which is within the noise; 0.9 µs a member in a profile |
| The filter is built in steps, and may take the shard's part of a sixteenth of the node's memory | It stopped at 16 million IDs, and a build stopped the worker | Not timed |
| The trace index is merged within a seventh of the retention | Its largest merge was the whole index | Not timed |

## Not built, or taken back

| Option | Why |
|---|---|
| A filter for each day | The same memory, with seven probes and seven times the false positives. Building in steps removes the pause instead. |
| Routing link targets by trace ID | It saves the 0.07 cores above. The filters' memory stays the same. |
| Testing only the targets that have no recent window | A link also means an older stored window if the target opens just after the source, which is usual for a fast consumer. |
| Sizing a traversal's first batch from earlier ones | Built. When links began, that batch overflowed its plan, and a member of a batch cost 26 to 28 µs instead of 22 to 23. With a first batch of 16 again, the cost equalled the earlier one on a busy machine. |
| Binary marshalling of the trace ID | Built again, with no gain. |

## What remains

| Load, with two-span traces | µs a member, before | After |
|---|---|---|
| Batches of 500 | 28, 23, 22 | The same; see above |
| Two consumer groups, with a budget of 220,000 for 20 s | 61, 45, 46 | 43, 46, 44 |

These are from the runs of [the previous entry](compact-traces.md), and have no gain, because such traces have few bytes. Their cost is the owners' three lookups, the traversal and garbage collection. With two consumer groups, measuring
each group's size is nearly half of the traversal. In one run of 89 s on a busy machine, that load stored 1.8 million members with a backlog of at most 15 s after its end, and no service was limited.

- After 7 days, a shard has about 440 million members, whose filter needs 880 MB. With less memory it saturates, and each step reads the index's filters instead: about 3 cores, by calculation.
- One load had 405,724 never-seen flows within 20 s. Three nodes on four shared cores had judged them 24 s after its end, for about 210 µs each. No part had over a fifth of that.
