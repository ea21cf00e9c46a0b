# The shards filter, rank and compare

## Problem

A sorted page of flows, a search, `difference` and `changes` sent every record of a bucket to the node that answered. A record cost 4.5 µs, and 17 µs with its shape.
Two thirds of that was allocation and encoding. A page of 2 MiB also had so few records that it decompressed most blocks of the shard's shapes, and the next page did so again.

## Options

| Option | Result |
|---|---|
| A cached table of each sealed bucket on its leader | Not built. Shapes take 160 MB a bucket at 400,000 flows, interning labels saves little among 20,000 services, and the open bucket and every first read would still need a fast scan. |
| Run the query's code for each shard on that shard's leader | Not built. It spreads the cost without lowering it, and a task that reserves from the budget of requests can wait for the request that started it. |
| **The shard omits what cannot be in the answer** | Chosen |

The request carries the filter and the limit, or the target of `difference`. The shard returns a superset of its part of the answer, and the caller still applies the same conditions,
which are defined once in the registry. So a leader of the previous release, which ignores the new fields, gives the same answer more slowly. What a shard cannot decide, such as a label that
a truncated shape may omit, it leaves to the caller.

A page examines 32,768 records in reused memory, and then reads their shapes in the order of the packs. `changes` merges the buckets of both ranges on the shard, which also
sums the traces of each root operation for the surges. Only duration bands still need [the index on the caller](linear-shifts.md), because the bands of one flow are in different shards.

## Measurement

`go run ./bench/reads --buckets 3 --flows 200000`, three nodes, on a machine with a load of 25 to 36. CPU time of all nodes, in ms. Seven pages, six differences and `changes` were equal before and after.

| Request | Before | After |
|---|---|---|
| Page by count | 920 to 970 | 330 to 410 |
| By service and errors | 2,280 | 550 |
| Text search | 3,190 | 1,220 |
| Nearest flow and difference | 3,780 | 1,110 |
| `changes` of the last bucket, which now has surges and versions | 5,860 to 6,490 | 3,340 to 3,400 |

A page beyond the first 2,048 records still transfers every record. `changes` still scans the shapes twice: for the features of new flows, and for the root operations.
A hash of the root in each header would save the second scan, about a tenth of its time.

## Surges

A surge is a share, not a rate, so a doubling of the traffic is none. Both Wilson intervals use the three standard deviations and the margin of the shifts, because a request tests up to 100,000 failing flows.
The 99th percentile needs about 1,100 samples for an upper bound. Only the faster range needs that bound, so the other interval stays open, and 400 traces after a deploy show 3% of slow ones.

## Shapes in place, and results that are shared

At 400,000 flows a search still cost 3 CPU-seconds and `changes` 8, and 50 users at 40,000 flows got 503. CPU time of all nodes in ms, on three cores of a
machine with a load of 35, for one request before and after. All 13 answers were equal byte for byte.

| Change | Request | Before | After |
|---|---|---|---|
| Shapes are visited in their block, without copies or a sort, and their bytes are searched before they are decoded | Page of one service | 2,650 | 940 |
| | Text search | 3,280 | 1,450 |
| | `difference` | 3,050 | 1,410 |
| The shard omits unchanged flows, and those that the filter excludes | `changes`, brief | 1,410 | 610 |
| | The same with 400,000 new flows | 10,980 | 2,560 |
| | `changes` of one service with 400,000 new flows | 21,870 | 1,710 |
| Both | `changes` | 7,870 | 3,740 |
| The shard omits flows that add no name | Jaeger's services; one service's operations | 8,080; 7,080 | 2,040; 1,170 |
| | Tempo's span names of all services, which few flows share | 8,410 | 7,310 |
| A node keeps results of sealed buckets | A repeated page or cardinality report | 600 to 6,530 | 30 to 80 |
| | Repeated `changes` | 7,870 | 2,050 |

The overview polls a range that includes the open bucket, which no cache can answer exactly. So requests for one URL wait for the next run and share it. With that, and with
the ranking of changes reading no shapes, 50 users on the same three cores completed 276 instead of 128 reads in their 25 s, without a 503. They still waited seconds.

A search for slow spans read every trace. A trace now has a term for each power of two up to its longest span, so `duration > X` is one lookup.
An upper bound on durations, and the few tags that only Jaeger's model has, still read the whole range.

## Trends of sealed buckets

A node now keeps the shifts and surges of sealed buckets, and `changes` ranks its flows from their counts alone. On three busy cores at 400,000 flows, with equal answers:

| Request | ms before | ms after | CPU ms before | CPU ms after |
|---|---|---|---|---|
| `changes`, first on a node | 1,710 to 2,450 | 1,830 to 2,120 | 4,730; 5,050 | 4,660 |
| The same again | 960 to 1,410 | 350 to 480 | 2,570; 2,690 | 760 |
| Text search; `difference` (unchanged) | 470 to 740 | 520 to 690 | 1,280 to 1,350 | 1,390 to 1,570 |

With 50 users at 40,000 flows and 200,000 spans/s, all on those cores, the median of `changes` fell from 1.5 and 1.9 s to 0.65 s. The slowest read took 3.3 s instead of 4.5 and 5.0 s,
so **the target of 1 s is still missed** there. The users need about 0.8 cores. The ranking alone saved about 6 ms of a brief request, which is within the noise. A range with the open bucket is not kept.

`time_reads.sh` had started to time directly after a restart, when the new leaders index the shapes for about 15 CPU-seconds. One `changes` took 6.2 s then. The script now waits.
A request keeps about five threads of each node runnable, so more cores should shorten it. The rest of the profiles is flat: no function has over 17%, which is the decompression of shapes.
