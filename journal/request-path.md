# The request path on pinned cores

## Problem

With each node on two cores of its own, direct gzip did 0.70 to 0.82 of the spans per CPU-second of `43a59d3`, and one node of 12 cores
stopped near 6 million spans/s. The goal was to explain both, and to halve the cost from the socket to the append.
**The cost was not halved.** Both are explained, and the second is largely removed.

## Where the difference is

`experiments/replay/pinned.sh` on a dedicated 32-vCPU machine without AVX-512: verified, TLS, 2,000 hosts, tmpfs, 20 s buckets. Three alternating pairs
gave 0.90, 0.87 and 0.79. The cells are the means of the last two, in ns a span, because the first pair paid for the machine's first page faults.

| Stage | 512 spans, 600,000/s: `43a59d3` | `8d25dc2b` | 32 spans, 300,000/s: `43a59d3` | `8d25dc2b` | Floor at 512, estimated |
|---|---|---|---|---|---|
| Inflating | 384 | 430 | 624 | 647 | 250 |
| Scan and encoding | 232 | 295 | 372 | 462 | 100 |
| Reading: sockets, TLS, HTTP/2, admission | 196 | 112 | 1,140 | 567 | 65 |
| Writing responses | 43 | 43 | 531 | 514 | 25 |
| Service limits | 35 | 40 | 160 | 105 | 10 |
| GC, allocation and stack growth of the node | 245 | 270 | 761 | 506 | |
| Summaries, streams, peer calls, assembly, checkpoints | 708 | 771 | 1,051 | 1,094 | |
| Traffic metrics | 0 | 162 | 0 | 234 | |
| Claims | 111 | 127 | 179 | 234 | |
| Storing, the search index, Raft | 219 | 351 | 403 | 780 | |
| Total, with the scheduler and the profiler | 2,260 | 2,732 | 5,480 | 5,383 | |

So pinning reveals no special cost. The node does more work than before, and two thirds of the difference are traffic metrics, storing and the search.
The request path allocates under 1% of a node's bytes, so it cannot lower the collector's cost.

## One node with many cores

`experiments/replay/waits.sh` saturates one node of 12 cores with uncompressed requests, straight after idling, without TLS or verification.

| Build | Million spans/s after the first second | Cores | Unread in the sockets | Scans and commits queued |
|---|---|---|---|---|
| Before, two runs | 5.6 to 7.2 | 5.4, 5.6 | 292, 310 MB | Under 5 ms |
| Without the timer slack | 7.6 to 8.6 | 7.3 | 292 MB | 6 ms |
| With `GOMAXPROCS=12`, two runs | 7.8 to 11.2 | 8.2, 9.2 | 32, 45 MB | 72, 80 ms |

The pool of readers took its size from `GOMAXPROCS` when the receiver started. By then an idle node has lowered that to 2, so **two goroutines read all sockets**,
whatever the load. The size now follows the processors. With 12 readers, the backlog is in the queue of commits, and scans wait for the append lock for 2.2 s in each second.

## Changes

The first row is from `experiments/replay/side_by_side.sh` on the dedicated machine, in three verified runs. The others are from a **busy** one.

| Change | Gain alone |
|---|---|
| A reader yields to the scans after each 96 KiB, outside a burst | Uncompressed: -1, +3 and +1% in spans per CPU-second, and 3 to 5% less peak RSS. gzip: none. On the busy machine the uncompressed scan fell from 449 to 349 ns. |
| An uncompressed request is prefetched before its scan | 9 to 32% of the scan of a request that is in no cache, in a microbenchmark |
| The buffer for a zstd stream has the size of its blocks | Captured spans exceeded 8 times their payload, and were partly decoded twice, with 470 bytes a span of garbage. Not timed alone. |
| The gzip lanes read the payload instead of a copy | The copy was 24 of 370 ns. Not timed alone. |

## What failed

| Attempt | Result |
|---|---|
| `MADV_HUGEPAGE` for the whole heap | 6% more spans per CPU-second and 6% more RSS, in one pair on the busy machine. The budget does not count that memory. |
| [`MADV_COLLAPSE` for the ranges that are fully resident](experiments/collapse-resident-pages.patch) | 85% of the heap in huge pages, for 2 ms a page once. Six runs on the dedicated machine gave -2 to +4%, with a mean of 1%. A run of hours might gain more. |
| [Finding and hashing a span's name without branches](experiments/branch-free-name-keys.patch), and an inlined label hash | No faster. The longer chain of dependent instructions costs what the mispredictions did. |
| Loads that wait for earlier stores, as an explanation of the low instruction rate | A microbenchmark showed that the host has not disabled speculative store bypass. |

The profile of the scan and of inflating is flat: after the two loops of the gzip decoder, no function has 60 ns. A response costs 16 µs, nearly all in the kernel, which on loopback also delivers it.
