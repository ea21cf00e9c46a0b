# Priority for requests

## Problem

At 70% of peak, acknowledgements had a p99 of 598 ms, and in the [independent check](independent-check.md) requests took up
to 2.25 s after a fault. The [pauses](failover.md) of background work started after 60 ms and covered a quarter of the time.

An execution trace of a one-core node that was storing a bucket showed the cause. Merging, assembly and Raft's applies each
ran until Go preempted them, for 10 to 20 ms. Go polls the network only when a processor is idle, or every 10 ms, and a
commit has several steps that wait for a socket. Each step waited for every runnable goroutine.

## Method

Three nodes with one core each, 40,000 flows, and runs of 20 to 30 s that include storing them all. A grpc-go client on two
other cores replayed recorded 512-span gzip requests with Poisson arrivals, so **no run is verified**. Latency counts from
the scheduled time, after the first 2 s. *Idle* runs had a machine of their own, five clusters at a time, a 10 s window and
alternating builds. *Busy* runs had a 6 s window and shared a machine on which one build's results differed by a factor of up to four.
Cells list every run.

## Design

| Option | Result |
|---|---|
| `runtime.Gosched` in background loops | Not built. The global run queue precedes the network poll, so sockets still wait. |
| Threads of lower priority | Not built. A descheduled thread holds up the collector and its locks. |
| **Wait on an eventfd that is already readable** | The goroutine resumes only after a network poll, together with the readers of ready sockets. It repeats that while `runtime/metrics` shows runnable goroutines. |
| The same without a limit on repeats | A busy loop, with 10% of the CPU when three nodes shared two cores: a processor polls before it steals goroutines. Sleeping after three polls leaves 1%. |

## Each change (*busy*)

| Change | Measure, ms | Before | After |
|---|---|---|---|
| Time slices for background work | Slowest request between a node's pause and the resend | 597 | 269 |
| | Slowest request of the resend | 3,993, with 8,782 refusals | 2,608 |
| Scans in a burst wait for the network poll too | The same | 3,001, 3,094 | 2,170, 1,461 |
| Index sorting yields, and its writes have 512 KiB | p99 with a 5 ms commit delay, on disk | 119 | 68, 82 |
| Bulk frames in chunks of 512 KiB | The same | 38, 50 | 55, 25 |
| Rejected: GOMAXPROCS=2 on one core | The same | 48 | 53, for 16% more CPU time |
| Rejected: [releasing the processor](experiments/blocking-calls-huge-pages-splice.patch) before write and fdatasync | The same | 55, 25 | 35, 35, for 2 to 8% more CPU time |

- Before the second change, scans outran the commits. Half of the delay came after the append, and page faults on new blocks
  took 28% of the CPU.
- The gain of chunked frames is within the noise. They stay because traces showed reads of 10 to 20 ms.
- Stopping background work entirely for a backlog's first second was not measured alone.
- One run's last request timed out. The end of [read batching](read-batching.md) raised no epoll event if the inner instance
  was still in the outer one's ready list. Under steady traffic the next request had hidden that.

## Result (*idle*)

e886078 against 88adcb8, which also has other changes. The rates keep the cores about 70% busy. Data is on tmpfs unless noted.
The old build's first run is omitted: all five clusters collapsed, and the clients themselves ran 4 to 9 s late.

| Load, spans/s | Measure, ms | Before | After |
|---|---|---|---|
| 1,100,000 | p99 | 304, 325 | 80, 84, 92 |
| | p99.9 | 375, 417 | 111, 116, 131 |
| The same with `--max-commit-delay 5ms` | p99 | 257, 265 | 42, 46, 57 |
| | p99.9 | 334, 333 | 75, 85, 89 |
| The same on one shared disk | p99 | 228, 289 | 65, 60, 66 |
| 900,000; SIGKILL of a node with a fifth of it | The other nodes' p99 over the run | 333, 400 | 95, 85, 86 |
| | Their slowest request | 461, 563 | 184, 190, 146 |
| 750,000 with TLS; SIGSTOP of that node, and 10 s of its requests resent in 0.3 s | Slowest request | 1,990; 2,393 with 112 refusals | **2,026, 1,857, 2,135** |

**A p99 of 25 ms is not reached.** The default delay alone gives a median of 34 ms. The 5 ms delay gives 9 ms, and cost 3 to
5% of the spans per CPU-second on these busy cores and tmpfs, and [more](read-batching.md#latency) where threads sleep between
commits, so it is not the default. What remains in the traces cannot be preempted: page faults of 10 to 40 ms on new
buffers under this hypervisor, the collector's workers at up to 6 ms, and disk calls that keep a node's only processor.

**A resend still takes over 1 s, and is no faster on an idle machine.** Each survivor gets 750,000 extra spans. Receiving,
scanning and logging its own and its peer's takes about 1.35 µs a span, so the floor is 1.0 s. Since 70% of peak scales with
the speed of the code and the number of cores, that floor does not fall with either, only with more nodes. In a *busy*
profile at 700,000 spans/s, where the two nodes took 1.25 and 1.67 s, background work had under 10% of the core, indexes
about 10% and page faults up to 18%. The *idle* runs were not profiled.

## Clients that wait for acknowledgements (*busy*)

Such clients keep the cores saturated with a queue that is too short for refusal, so background work starved until its lag
stopped the cluster. Priority was then suspended while the lag was 5 s above normal, which slows those clients instead.
Single unverified runs of `bench --concurrency N --compression gzip --window 5s --bucket 30s`:

| Three nodes | Before | After |
|---|---|---|
| On one core, 64 requests | Refusals from 40 s on, almost nothing accepted from 60 to 80 s, lag 56 s | No refusal in 90 s, lag at most 18 s |
| On one core, 512 requests | Nothing accepted from 60 to 80 s, lag 60 s | Refusals from 20 s on, lag 49 s |
| On a core each, 256 requests | Not run | 930,000 spans/s, no refusal, lag at most 14 s |

### The lag at which priority ends

[A rising share](#a-share-that-rises-with-the-lag) has replaced this limit.

That limit of 14 s was my mistake: I had not run 70% of peak with it, and the benchmark then had a p99 of 1.3 s. Sampling
the lag beside each second's p99 showed that p99 jumped from about 0.1 to over 1 s right after the lag reached 14 s, at both
bucket starts. Single unverified runs of 112 s, with 1,128,000 gzip spans/s on three one-core nodes and tmpfs:

| Priority ends at a lag of | p99, ms | p99.9, ms | Highest lag, s |
|---|---|---|---|
| 14 s | 1,196 | 1,614 | 18 |
| Never (at the same time, on other cores) | 96 | 149 | 17 |
| **21 s** (afterwards) | 135 | 315 | 12 |

The last run did not reach 14 s, so the evidence for 21 s is the second run's highest lag. With 21 s, closed loops on one and on
two shared cores still had no refusal in 90 s, with lags of up to 29 and 18 s.

## CPU time, and one processor (*idle*)

Three nodes on eight cores, 600,000 uncompressed spans/s on disk. Each pair ran side by side, always on the same two sets of
cores, so a difference between those sets is included.

| Pair | Thousand spans per CPU-second | p99, ms |
|---|---|---|
| Without priority | 615, 622, 524 | 84, 83, 88 |
| With priority | 595, 614, 490 | 62, 64, 67 |
| With priority, again | 578, 561, 533 | 64, 65, 65 |
| With priority and GOMAXPROCS=1 | 628, 611, 585 | 69, 71, 73 |

Priority costs 1 to 6%, and one processor gains 9%. [wake-ups.md](wake-ups.md) had rejected one processor for its latency. A node now
changes to it below 0.6 cores, and back after 0.3 s of saturation or background work, or when a scan has waited 30 ms.
That policy gave 544, 584 and 560 against 509, 529 and 603 (*busy*, alternating, gzip, three shared cores, a 20 s window). In the
third pair the client's CPU time rose by a fifth too, which suggests other load.

Streaming a bucket of 235 MB from three nodes on four cores took 0.51 to 0.63 s without priority and 0.56 to 0.70 s with it
(*busy*, five reads each). One verified `bench` run with 150,000 JSON spans/s, a 10 s window and 30 s buckets, on five cores
including the generator's, had a p99 of 138 ms.

## A share that rises with the lag

Priority ended at a lag of 21 s, or for a second after any refusal. In the [five-node runs](failover.md#five-nodes-at-70-of-peak),
the survivors of a SIGKILL answered within 0.4 s until the lag reached 21 s, and took 4 s six seconds later. They then refused,
which renewed the suspension, for 80 s.

With open-loop clients a guaranteed share adds no capacity: background work already gets every idle moment, and anything more
becomes a queue of requests. At 70% of peak, requests and indexes need about 58% of a core, and 72% with one of five nodes down.
A share of up to 25% is therefore harmless in a failover. Only closed loops and overload need more.

| Design | Result, one run each |
|---|---|
| Suspension at 21 s | 109,683 refusals after a SIGKILL at 1,550,000 spans/s; slowest request 4.0 s |
| 10%, doubling with every 10 s of excess lag above 10 s; a level for maintenance | No refusal, slowest 0.47 s, lag 37 s. That build also fetched faster. A closed loop reached the limit for refusal at each bucket's start. |
| Doubling with every 5 s, and 8 s later while a member is down | On nodes 82% busy, refusals began at a lag of 39 s. The allowance ended as the node returned, and waits rose to 8.9 s. |
| **Doubling with every 5 s, and 15 s later for two minutes after a failure or return**, as is cluster-wide refusal | The [verified runs](failover.md#the-verified-runs). Not repeated at 82%, nor with a closed loop. |

- The old 9% applied only to one unbroken wait, so any short gap in a backlog reset it. The level now accumulates a deficit.
- Maintenance first had a guaranteed 3% of its own. A node that joins a saturated cluster needs 11% only to follow its new
  partitions, so I replaced that, unmeasured, with whatever the background level leaves of its share.
- Not measured alone: releasing files at background priority (a third of one core during one resend), and letting an index wait
  for queued scans (6 to 8% of a resend's samples).
