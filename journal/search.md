# Search behind a hash index of each 1,024 stored traces

## Problem

A week of 40,000 flows a bucket has 40 million traces. Reading one takes about 20 µs, so finding an attribute's value in under a second needs an index. Linked and kept traces have no shape
and can join a group of any bucket, so neither the flow table nor a bucket's records list them.

## Options

| Option | Result |
|---|---|
| A Bloom filter for each pack block | Not built. A week has 2 million blocks, and a search would read a filter for each. |
| Terms in the registry's merged segments | Not built. A week has about 2 billion, each of which would be rewritten five times on three replicas. |
| Index a trace while it is stored | Not built. It saves reading the trace again, over half of the cost. But batches are small, the work would precede the deadline, and old stores would need a second path. |
| **A background worker follows the additions** | Chosen. The export's log already lists every stored trace, also of earlier releases, which are thereby indexed without a migration. |

A segment maps an 18-bit hash to a group of 16 traces, at 3 bytes an entry. A lookup reads one page of 3 KB from each segment, and finds a false group in one of 256.
Traces without a segment are scanned, so the answer never depends on the worker. Larger segments would shorten a week's lookup, but lengthen that scan, which every search pays in every shard.

Matches are ordered by window start and ID instead of by addition. That gives a trace of several groups one position, and a cursor that later additions cannot invalidate.

## Measurement

Three nodes, 16 shards and 510,000 stored traces of 6.7 spans, on a machine with a load of 30 to 36.

| Filter | Time |
|---|---|
| One value, present or absent | 65 to 140 ms |
| `{}`, 100 traces | 40 to 70 ms |
| Two common values that 1% of the spans combine: each shard asked for a whole page; for its share first | 1,250 to 1,480 ms; 160 to 210 ms |
| A regular expression with one match | 3.5 to 5.5 s |

A segment costs a search 24 µs, so a week of 40,000 segments would take about 1 CPU-second, divided over the shards. Pages that are not in memory were not measured. A shard reads its 2,460 in turn, so a disk must answer
in under 0.4 ms.

A week was then measured by its share of a shard: `bench/reads --buckets 126` stored 5.04 million traces in two shards, on three nodes, three busy cores and tmpfs. Each row has ten absent values.
Five present ones took 39 to 63 ms, and were found. So a week in 16 shards is about 0.7 CPU-seconds, on up to 16 cores. The older traces had only the attributes of flow identity,
which changes the number of a segment's pages, but not their size.

| Buckets searched | 1 | 32 | 63 | 126 |
|---|---|---|---|---|
| ms | 14 to 33 | 21 to 32 | 27 to 44 | 35 to 50 |
| CPU time of all nodes, ms | 42 | 49 | 69 | 87 |

Indexing took 40 µs a trace, a little more than storing it: 14 for the terms, and the rest for reading and expanding it, in batches that were then enlarged. That is under 0.01 cores at 40,000 flows in
10 minutes, but 10% of the nodes' time in this run, whose buckets were 5 s long.
