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
| **Keep 16** | 48 nodes get a replica each. Only 16 lead, which costs [little](#the-leaders-share). |
| Fetch and encode on any replica or node | Not built. It would spread at most a third of a core for each shard, and add a call and a copy for each batch. |

So the counts of replicas differ by at most one up to 48 nodes, or 51 with the metadata nodes. With 25 to 47 nodes that means one or two, so some nodes store twice as much as others.
A larger cluster needs `--shards` at its creation.

## The leader's share

Finding a trace's spans in the logs is the work of the streams' holders, and applying it that of all replicas. The leader only merges, encodes, follows links and indexes. Each figure is one run with the `target` profile.

| Run | Cores of a node that leads no shard | Of a leader |
|---|---|---|
| 48 four-core machines on `8d25dc2b`, 20 million spans/s, in a bucket's first minute: mean; maximum | 1.16; 1.42 | 1.37; 1.80 |
| The same, storing a backlog while all spans were refused | 1.30; 1.65 | 1.63; 1.80 |
| 24 nodes on a busy machine, 30,000 spans/s, while 336 traces a second were stored | 0.056 | 0.066 |
| The same with 69 traces a second | 0.053 | 0.062 |

The last two give a leader 8 ms a second and about 110 µs for each stored trace. The target's [8 million traces a bucket](links-at-the-target.md) then need 0.1 cores of each leader (calculated).
On the 48 machines storing fell behind, but equally on all shards and with no leader above 1.8 cores: they waited for the slowest holders.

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

## Each node's shares

A second run had the `target` profile: 30,000 spans/s in 4,000 flows through 480 agents, with default settings, on three cores of a busy machine. After two minutes, 21 nodes joined the three founders, and `status` was `OK` 10 s later.
The last two columns cover the first 90 s of storing the next bucket, six minutes after the joins.

| | Three nodes | The founders among 24 | The 21 others |
|---|---|---|---|
| Ingest, spans/s | 10,190 to 10,320 | 1,020 to 1,180 | 930 to 1,460 |
| Partitions | 85 or 86 | 11 | 10 or 11 |
| Summaries read, kB/s | 315 to 318 | 40 to 42 | 35 to 41 |
| Assembly's memory, MB | 21.5 | 9.5 to 9.6 | 7.6 to 8.2 |
| Logs, MB | 175 to 191 | 88 to 94 | 82 to 101 |
| Shard replicas; leaderships | 16; 5 or 6 | 2; 0 | 2; 0 or 1 |
| Store, MB | 155 to 156 | 118 to 131 | 84 to 98 |
| CPU time, ms/s | 199 to 204 | 61 to 77 | 55 to 70 |

All 780,009 traces were counted exactly, with no violation and no refusal. The slowest request took 0.95 s, and both buckets were sealed within 33 s.
