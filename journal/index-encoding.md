# The index encoding, and bytes per span

## Problem

A review found that late spans were attributed by a 32-bit hash of the service name. Among 1,400 services, two share a
hash, and so a late count, with a probability of 1 in 4,400. A longer hash needed a new index version. The byte targets
for gzip clients were also missed: 196 a span between nodes against 170, and 319 on disk against 270.

## Where the bytes go

Three nodes, 500,000 spans/s, 40,000 flows in 1-minute buckets. Totals are measured, in two alternating pairs of runs
with equal results. The parts come from metrics and a log of peer calls in runs at lower rates; the last is the rest.

| Bytes a span | Network before | Network after | Disk before | Disk after |
|---|---|---|---|---|
| Payload | 100 | 100 | 200 | 200 |
| Index, on the writer and the follower | 37 | 31 | 74 | 63 |
| Index, to the other nodes' assemblers | 25 | 21 | | |
| Index and spans that a node sends to itself | 14 | 13 | | |
| Headers and padding | | | 3 | 3 |
| Scratch files (calculated) | | | 7 | 7 |
| Fetches, Raft, Pebble and the verifier's reads | 20 | 10 | 35 | 33 |
| Total | 196 | 175 | 319 | 306 |

The accounting found two costs that I had not suspected. Each has one pair of runs.

- **A node called itself over TCP.** Bulk calls now stay in the process, which the table does not include: 179 to 165
  bytes a span at 200,000 spans/s with 5,300 flows in 20 s buckets. CPU time did not change measurably.
- **Reading 50 records read up to 64 MiB**, two pages from each shard, and the verifier does that four times a bucket.
  It now passes `limit`, and the server starts with small pages. At 220,000 spans/s, peer traffic fell from 213 to 190
  bytes a span, and listing records from 6.8% to 0.4% of the CPU time. So a part of the benchmark's gain is on the
  read path.

## Options for the index

`go test ./internal/epochlog -run '^$' -bench BuildIndex` gives the sizes. A generated run has 2.8 spans, and 65% of
the spans have their parent in the same run. In the captures, those figures are 1.5 and 25%.

| Encoding | Generated | astronomy | elastic-otel-demo |
|---|---|---|---|
| Version 1 | 37.2 | 44.4 | 46.1 |
| A 48-bit service hash, a parent in the run as an index, a duration as its bin (calculated) | 32.7 | 44.2 | |
| **Also: a run refers to an equal template in its section** | 31.1 | 37.0 | 42.6 |

Building took 47, 81 and 84 ns a span with version 1, and 59, 100 and 111 with version 2, which gathers each section
instead of scattering the runs. Prefetching them gives 47, 57 and 58.

These were calculated and not built:

| Option | Saving for each copy | Why not |
|---|---|---|
| A label dictionary for each epoch | 2 more | I expected 6, but 153,600 generated spans have 45,600 labels. Every read would also have to load the dictionary. |
| Request ordinals as differences | 0.7 | Runs could no longer be read at an offset. |
| Shorter span IDs or time digests | Up to 6 | With 32-bit IDs, a fingerprint would be wrong every few minutes at the peak load. |
| The follower keeps only trace IDs and arrival times | 24, on one copy | After a failure it would inflate and scan 45 s of logs while it takes over load. [index-replication.md](index-replication.md) measured a similar design. |

## Version 3: longer time digests

Versions 1 and 2 kept 30 bits of the hash of a span's times. Of 200,000 spans with one ID, parent and label, 19 then
counted as copies, so equal flows got different fingerprints. The digest now has 64 bits, like the label, which adds 4
bytes a span to each copy of the index. Hashing only where a request has such spans would miss those of different requests.
Fetching the bodies when summaries are equal would put every client retry on the slow path.

## What remains

The disk target is missed. Payload, index, padding and scratch files are 273 bytes before anything is stored, and 19 of
the index's 31 bytes are random IDs and digests. Storing writes about 0.9 GB a bucket on three replicas for 0.1 GB of
proposals, so default buckets would give about 280 bytes a span at this rate (calculated).
