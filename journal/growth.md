# Growing a cluster of three nodes

## Problem

A cluster that starts with three nodes has 256 partitions and 16 shards for ever. All replicas start on the founders, and the whole cluster moved only four groups
at a time: with 256 shards, nine nodes had not evened out after a minute. Leaderships moved only between two replicas of one shard, which with about one shard
a node leaves some nodes with two and others with none. From 48 members on, the three metadata nodes were reserved, so three of the other 45 held two shards.

## The number of shards

Two clusters of three nodes ran at the same time on four cores of a busy machine, with a 10 s window and 200,000 spans/s of the `target` profile in 2,000 flows. Each figure is one run.

| Shards | Idle, cores | Under load, cores | RSS under load |
|---|---|---|---|
| 16 | 0.077 | 0.462 | 790 MB |
| 48 | 0.086 | 0.585 | 852 MB |

I had expected Raft's heartbeats to dominate, but an idle shard is nearly free. A shard with any traffic costs about 4 ms of CPU time a second. No function has a
tenth of that: it is the reports, commits and cursors of each interval, a scan of every partition's link targets, and two calls to every shard for each batch of new flows. With 64 shards, saturated
cores and 60 s buckets, spans per CPU-second fell from 309,000 to 223,000.

| Option | Result |
|---|---|
| 48 or 64 shards by default | Rejected: a small cluster loses a fifth of its spans per CPU-second. Avoiding that means batching every worker over a node's shards. |
| Raise the count at a bucket boundary | Not built. A flow's first record, its history and its entry in the shape index are in the shard of its fingerprint. New shards would need those rows before they judge a flow, and every reader a shard count for each bucket. |
| **Keep 16** | 48 nodes get a replica each. Only 16 lead. At 400,000 flows and 2.6 million members a bucket, a leader stores for about 10 CPU-seconds in 600 (calculated). |

So storage is even up to 48 nodes, or 51 with the metadata nodes, and the work of storing is not. A larger cluster needs `--shards` at its creation.

## Placement

| Change | Gain |
|---|---|
| The limit of four transfers is for each node | Three founders start 12 at once, and every new leader adds four. |
| Leaderships move along augmenting paths | With 64 shards on 47 or 66 nodes, the counts differ by at most one (`TestClusterOfThreeNodesGrowsToEvenShares`). |
| The most colocated replica of a group moves first | A group that had two replicas in one zone could first move its third. |
| The metadata nodes are reserved from 51 members on | 48 nodes have one replica each. |

## Result

Three nodes with the default window, bucket and lookback took 100,000 spans/s in 40,000 flows through 960 agents. After 70 s, 45 more joined, all on four cores of a busy machine.

| Measure | Result |
|---|---|
| `status` is `OK` again | After 12 s; the shards had about 6 MB each |
| A node's partitions; shard replicas; leaderships | 5 or 6; 1; 0 or 1 |
| A node's spans a second, 75 s after the joins | 1,400 to 2,600, with 20 agents a node |
| Violations; refusals; records with `may_be_partial` | 0; 0; 0 |
| Slowest request | 549 ms |

The founders' stores stayed 40 MB larger, which is Pebble's recycled log.
