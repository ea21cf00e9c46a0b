# Routing summaries or whole spans

## The problem

A trace's spans arrive at many nodes and must meet at one. flowdedup logs each request where it lands and routes only
summaries, so every assembler reads from every node and winners are fetched from several. The obvious alternative, a
tail sampler with replication, sends whole spans to a primary and a backup per partition and needs neither.

## The prototype

[routing.patch](experiments/data-path/routing.patch) changes only the data path. The receiver, scanner, transport,
group commit, log, assembler, registry and materializer are the product's.

- The receiver scans a request once, copies each span once into a buffer per primary, and sends the summaries along. It
  acknowledges when every primary has.
- The primary is the partition's owner. It appends to its ordinary stream, whose follower is the backup. So a node's
  partitions share one group commit, and a slow backup is still hedged.
- An assembler reads only its own node's streams.

| Variant | |
|---|---|
| `present` | The product's path, from the same binary |
| `routed` | One message per request and primary |
| `routed-batched` | Requests are collected for 10 ms into one message per primary. |
| `routed-snappy` | The same, with each message compressed. A split gzip request cannot be logged as received. |

The prototype has no failover or rebalancing. It also breaks two rules: a request gets a different arrival time at each
primary, and a failed request can be saved in part. Repairing those would only add cost.

## Method

[compare.py](experiments/data-path/compare.py) runs a scenario's variants at the same time with one seed: 300,000
spans/s in 512-span gRPC requests, 1,000 flows of 100 services, a 3 s window, 1 s epochs, 10 s of warm-up and 12 s
measured. Latency includes the warm-up. CPU and bytes are per span, over all nodes. Cells list three runs in order,
except that bytes are medians; [results.jsonl](experiments/data-path/results.jsonl) has everything.

All nodes of all variants shared one disk and one 32-core AMD EPYC, which other work also kept busy. Absolute CPU time
and latency are therefore far above those in the benchmarks, and only ratios within a run mean anything. At 300,000
spans/s the shared disk probably decides the p99. A first trial at load average 700 overloaded every variant and was
discarded.

## Three nodes

`3-storing` has 40,000 flows of 1,400 services, so that routing benefits from its simpler fetch.

| Scenario | Variant | CPU, ns | Network, bytes | Disk, bytes | p50, ms | p99, ms | Load average |
|---|---|---|---|---|---|---|---|
| `3` | `present` | 3,803 / 4,446 / 4,734 | 437 | 809 | 178 / 270 / 340 | 893 / 856 / 1,737 | 250 / 59 / 66 |
| | `routed` | 4,799 / 6,726 / 7,569 | 705 | 815 | 360 / 309 / 459 | 1,933 / 627 / 1,581 | |
| | `routed-batched` | 4,156 / 5,350 / 6,876 | 704 | 820 | 303 / 391 / 549 | 2,196 / 881 / 1,966 | |
| `3-gzip` | `present` | 3,012 / 3,790 / 4,025 | 175 | 284 | 80 / 45 / 42 | 487 / 219 / 201 | 171 / 48 / 41 |
| | `routed-batched` | 5,254 / 6,876 / 7,397 | 705 | 813 | 255 / 66 / 62 | 1,712 / 305 / 281 | |
| | `routed-snappy` | 5,204 / 5,920 / 6,339 | 325 | 354 | 229 / 63 / 59 | 1,106 / 270 / 276 | |
| `3-storing` | `present` | 7,306 / 7,539 / 7,911 | 482 | 896 | 213 / 243 / 64 | 754 / 717 / 320 | 59 / 65 / 46 |
| | `routed-batched` | 8,075 / 9,510 / 9,685 | 763 | 910 | 328 / 334 / 82 | 827 / 1,262 / 387 | |

The best routed variant costs 9-45% more CPU uncompressed, 11-26% more while storing, and 56-73% more with gzip.

## 32 nodes

One machine gives each of 32 nodes only 18 requests a second, which leaves nothing to batch. `32-concentrated` therefore
sends all requests to two nodes, at a realistic 150,000 spans/s each.

| Scenario | Variant | CPU, ns | Network, bytes | Disk, bytes | p50, ms | p99, ms | Load average |
|---|---|---|---|---|---|---|---|
| `32` | `present` | 7,334 / 9,936 / 10,205 | 444 | 835 | 44 / 60 / 40 | 330 / 553 / 721 | 116 / 83 / 35 |
| | `routed` | 16,776 / 27,209 / 30,432 | 879 | 900 | 121 / 127 / 58 | 647 / 963 / 807 | |
| `32-concentrated` | `present` | 5,410 / 8,121 / 7,004 | 441 | 821 | 30 / 106 / 36 | 179 / 1,172 / 255 | 69 / 88 / 29 |
| | `routed-batched` | 12,094 / 17,989 / 18,586 | 873 | 873 | 60 / 159 / 64 | 223 / 1,663 / 381 | |

Routing costs 2.2-3.0 times the CPU and twice the network bytes. The CPU ratio would be smaller on 32 fully loaded
machines: here each primary commits a twentieth of a real node's spans, and in `32-concentrated` only two nodes of
`present` commit at all. The comparison most favourable to routing, `routed-batched` against `present` of scenario `32`,
gives 1.6-1.8 (not simultaneous runs). Three nodes, with large messages and commits, suggest the lower bound.

## One slow node

No client uses the slow node, so these rows show what it does to the other nodes' clients. With `pause` it is stopped
for 300 ms every 2 s. With `disk` each of its stream syncs takes 50 ms longer, which is below the hedge delay and so the
worst case for `present`. The `light` scenarios send 30,000 spans/s to take the shared disk out of the latency; their
CPU time is mostly idle cost, and they ran at the same time as each other.

| Scenario | Variant | CPU, ns | Network, bytes | Disk, bytes | p50, ms | p99, ms | Load average |
|---|---|---|---|---|---|---|---|
| `3-pause` | `present` | 3,538 / 4,708 / 4,916 | 438 | 809 | 27 / 47 / 32 | 113 / 348 / 200 | 50 / 67 / 19 |
| | `routed` | 5,173 / 7,520 / 7,718 | 706 | 805 | 45 / 81 / 48 | 375 / 647 / 477 | |
| `3-disk` | `present` | 3,315 / 5,064 / 4,648 | 436 | 807 | 79 / 86 / 69 | 268 / 385 / 210 | 117 / 64 / 16 |
| | `routed` | 5,110 / 7,746 / 7,535 | 704 | 810 | 118 / 125 / 115 | 317 / 360 / 293 | |
| `32-pause` | `present` | 6,464 / 9,632 / 10,737 | 449 | 835 | 199 / 128 / 46 | 1,278 / 1,745 / 332 | 173 / 98 / 25 |
| | `routed` | 17,521 / 31,333 / 31,007 | 903 | 1030 | 1,004 / 287 / 72 | 4,620 / 2,802 / 582 | |
| `32-disk` | `present` | 9,219 / 9,856 / 10,042 | 443 | 827 | 62 / 64 / 40 | 606 / 451 / 293 | 54 / 60 / 39 |
| | `routed` | 23,682 / 27,056 / 30,417 | 880 | 882 | 172 / 153 / 105 | 963 / 1,024 / 565 | |
| `32-pause-light` | `present` | 50,003 / 50,507 / 52,970 | 486 | 895 | 5 / 5 / 6 | 108 / 95 / 103 | 146 / 190 / 213 |
| | `routed` | 104,132 / 108,140 / 114,263 | 958 | 1081 | 47 / 46 / 49 | 373 / 342 / 332 | |
| `32-disk-light` | `present` | 51,233 / 51,173 / 52,601 | 483 | 905 | 5 / 5 / 6 | 96 / 97 / 230 | 146 / 205 / 213 |
| | `routed` | 105,141 / 107,810 / 114,658 | 955 | 1083 | 97 / 96 / 99 | 199 / 206 / 274 | |

A request has spans for nearly every primary. With routing, one slow disk among 32 therefore sets the median (97 ms
against 5), and a pause reaches clients in full (p99 340 ms against 100). In `present` only the slow node's one writer
waits, and for at most the hedge delay. A primary cannot be hedged, because the spans must reach that node.

## Correctness

The script compares every fingerprint's total count between variants. They were equal in 37 of 39 comparisons. The
exceptions are the first two `32-pause` runs, where routed requests took up to 5.9 s and 3.9 s. That is longer than the
3 s window, so spans probably arrived late; this was not traced.

## Decision

Keep routing summaries. Whole-span routing used more CPU and network and had a higher median latency in every run. Its
p99 was lower in 3 of 39. With gzip clients it also writes 2.9 times the disk bytes, or 1.25 times with Snappy.

Not built: sending from the receiver to the primary and the backup in parallel. It would save one network hop, and a
fifth of the network bytes on three nodes but almost none on 32. Every request would still wait for the slowest node.
