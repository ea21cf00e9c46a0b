# The costs that remain

## Problem

Against `43a59d3`, a node acknowledged 0.96 to 1.41 times the spans per CPU-second, for targets of 1.5 to 3, with 3 to 31% more resident memory.
**The targets for CPU time and for memory are still missed.** The changes below save an estimated 1% of a large fleet's CPU time, and a quarter of the time to transcode JSON.

## Method

Two clusters of three nodes and their generators shared four cores of a **busy** machine, on tmpfs, with TLS, the Collector's encoding, 20,000 flows,
a 5 s window and 20 s buckets. `perf record -g` sampled the nodes for 20 s after 16 s. The runs were not verified. Two nearly equal builds differed by up to 7%
in such a pair, so the gain of a change is that of its own functions.

Four cores allow only a third of the benchmark's rate, so fixed costs weigh more here, in both builds.

## By stage

Cells are ns a span, in the stages of `experiments/replay/stages.py`. Each pair of columns ran side by side. [whole-node.md](whole-node.md) has the
previous table and the floors. The changes below move no row by more than its noise.

| | 200,000 spans/s | | 140,000, gzip | | 20,000 services, 100,000 | | Floor: agents; gzip |
|---|---|---|---|---|---|---|---|
| Stage | `43a59d3`, zstd | Agents | `43a59d3` | Now | `43a59d3`, zstd | Agents | |
| Client sockets, TLS, HTTP/2 | 237 | 168 | 283 | 237 | 470 | 342 | 65 |
| Inflating | 302 | 0 | 305 | 309 | 442 | 0 | 0; 330 |
| Scan or frame decoding, and summaries | 234 | 157 | 246 | 327 | 557 | 424 | 75; 125 |
| Service limits | 71 | 38 | 104 | 64 | 380 | 134 | 10 |
| Logs and indexes | 218 | 179 | 263 | 204 | 297 | 249 | 31 |
| Peer calls | 475 | 414 | 567 | 545 | 992 | 744 | 60 |
| Assembly, checkpoints and claims | 463 | 327 | 547 | 365 | 517 | 386 | 105 |
| Traffic metrics | 0 | 176 | 0 | 226 | 0 | 354 | |
| Storing, with the subset rule and the names of series | 205 | 378 | 291 | 483 | 757 | 1,335 | 15 |
| Search index | 0 | 39 | 0 | 48 | 0 | 165 | |
| Shards, Raft, Pebble and scrubs | 540 | 495 | 733 | 708 | 1,220 | 1,124 | 15 |
| GC, allocation, stack growth | 356 | 320 | 425 | 419 | 796 | 971 | 20 |
| Scheduler and other | 264 | 276 | 343 | 394 | 592 | 545 | 40 |
| **Total** | **3,366** | **2,967** | **4,107** | **4,327** | **7,017** | **6,771** | **about 430; 800** |

The four stages up to the service limits are 12 to 22% of a node, so **even a free request path would give only 1.2 to 1.3 times `43a59d3`** on these loads.
No function has more than 7% of a profile. Doubling would take fewer rounds of peer calls and Raft commands for each report interval, and less work for each stored trace.

Much of a node's cost does not depend on the rate. Three nodes used 0.54 cores at 25,000 JSON spans/s, of which requests were a fifth. With the large fleet, a node answers about 200 calls a second, 40% of them
for Raft. A 5 s window has 2.5 times as many report intervals as the default, and a 20 s bucket 30 times its storing, so these loads understate a cluster with default settings.

## Changes

| Change | Gain alone |
|---|---|
| JSON: the next key is predicted, and integer attributes and long strings take the direct path | Transcoding: 1,338 ns a span in `43a59d3`, and 980 now. Before, another pair had 1,528 and 1,433. |
| Search terms and filters split an attribute whose value precedes its key, as the Collector writes it | Terms: 167 to 129 ns a span of the fleet |
| Candidates are decoded without a copy | By the heap profile, 4% of the fleet's allocated bytes |
| Decompressed definitions reuse a buffer | By the heap profile, 3 to 4% of the allocated bytes |

## Other paths

Three pairs for each load, without a profiler. A cell has ns a span of `43a59d3`, then of this build.

| Load, spans/s | Pairs | Ratio of spans per CPU-second | Peak RSS, MB |
|---|---|---|---|
| OTLP/HTTP, gzip, 130,000 | 3,938, 3,835; 3,856, 4,005; 4,474, 4,706 | 1.03, **0.96, 0.95** | 857 to 1,026 |
| JSON, gzip, 35,000 | 12,700, 12,853; 11,241, 11,589; 12,580, 12,762 | **0.99, 0.97, 0.99** | 625 to 819 |
| zstd, 180,000. The third pair overloaded its cores. | 3,225, 3,242; 3,426, 3,463; 3,616, 3,453 | **0.99, 0.99**, 1.05 | 930 to 1,069 |
| Long values: `target` with 1,400 services and 2,000 flows, gzip, 80,000. The third pair overloaded its cores. | 6,301, 5,622; 5,289, 4,625; 6,729, 6,437 | 1.12, 1.14, 1.05 | 647 to 724 |
| Long traces: `loops` with 500 flows, 200,000 | 2,170, 1,959; 1,971, 1,673; 2,143, 1,713 | 1.11, 1.18, 1.25 | 569 to 638 |

With 2,000 flows instead of 20,000, one profiled JSON pair had 1.25. So the losses of up to 5% come from series and stored traces, and not from a protocol.

## Memory

The added memory does not grow with the rate. With 20,000 flows it is 60 to 210 MB for three nodes, between 25,000 and 350,000 spans/s, and 255 to 290 MB with 20,000 services.
In a heap profile at 100,000 spans/s, the shards' traffic counters and their names had 61 MB, the nodes' tables of series 31, and recent search terms 8.
So a further span/s costs no more than before, but a node does.

## What failed

| Option | Result |
|---|---|
| Memtables of 8 MiB | 15 MB less for three nodes, but Pebble took 372 ns a span instead of 293 |
| Dropping unused buffers after 6 s instead of 30 | 1 and 8% less memory, and up to 3% more allocated bytes. A run with 5 s had 3% more memory. Checkpoints return the chunks of indexes less often than that, so those would be allocated again. |
| An initial stack of 32 KiB instead of 8 for queues, workers and handlers | Stack growth: 167 to 157 ns. It is spread over more than ten kinds of goroutine. |
| [Prefetching](experiments/prefetches.patch) counters 16 updates ahead, hint buckets, and the slots of a frame's templates | 4 to 17 ns, 13 ns and 17 ns, or at most 0.4% each. Untouched functions differed as much. |
| Less heap growth between collections (not built) | By calculation, 40 MB instead of 64 would save 6% of the memory for 1 to 3% of the CPU time. A large fleet would still miss the target. |
