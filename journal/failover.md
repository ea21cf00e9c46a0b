# Failover: latency, and not adding work under overload

## Problem

In the [independent check](independent-check.md), requests to working nodes took up to 1.6 s in 4 of 8 faults. Under
overload, live nodes sealed about 130 of each other's streams. At [1,000 nodes](scale.md), 100 hedges a second each sealed
a stream. Two simulation seeds found a writer without a standby while the status was `ok`.

I suspected the hedge delay, a blocked write to the dead follower, or a standby that needed the metadata leader. The
attempt log refutes all three: in the seconds after each pause, partition or destruction, no request took 0.5 s. Those
misses came 10 or 20 s later, when the client resent 10 s of the failed node's requests at once.

## Method

Three nodes with TLS on one shared, busy machine, with data on tmpfs, a 10 s window and lookback, 20 s buckets and 4,000
flows. Two survivors had one core each, with GOMAXPROCS=2. The first founder got a fifth of the load, as in a five-node
cluster, and failed: SIGKILL, SIGSTOP, or a silent partition between network namespaces. The load was 400,000 gzip spans/s.
The generator needs two cores for that, so a small client replayed recorded requests; **these runs are not verified**. It
closes a connection at the first 10 s timeout, which gives each survivor 400,000 extra spans within 0.3 s.

My first client used grpc-go and showed 10 s latencies with idle servers. It was itself saturated by the resend.

## The burst

An execution trace showed no acknowledgement for a second. Hundreds of scans were in Go's run queue, and each step of a
commit (committer, socket write, follower's read, response) waited for all of them. The blocks were then committed one by
one, in competition with replay and storing. Heartbeats wait in the same queue, which explains the seals under overload.

| Build | Slowest request to a survivor, ms, one figure per run |
|---|---|
| Before | 2,184 |
| With cancellations and probes (below) | 1,954; 1,478 on a later base |
| FIFO scan slots, and pauses of background work | 869, 806, 1,168, 1,104 |
| Also a run-queue probe, and a yield after every wait for a slot | 624, 587, 698 |
| The probe without that yield | 791, 938, 636; 1,110 at GOMAXPROCS=1 |
| **Kept:** the probe, and the yield for at most half of the time | 702, 823, 557; 572 at GOMAXPROCS=1 |

- Slots alone worked only by luck. A scan runs to completion, so two processors never ask for a third slot unless one is
  preempted. I found that in a second trace, after taking the first good run as proof. The third row is therefore mostly
  the gain of the pauses.
- Yielding after every wait would let any long-running goroutine limit a processor to two scans per time slice.
- The pauses are bounded, so that they cannot starve assembly under lasting overload.
- The first three rows also differ by other work on the data path. The last three have one base.
- The rest is the burst's own CPU time: half inflating and scanning, and most of the remainder TLS and the two copies.

Not tried: threads of lower operating-system priority. A descheduled one would hold up the collector and any lock.

## Distinguishing a slow node from a failed one

| Before | Now |
|---|---|
| A hedge sealed the losing stream: four metadata operations, and no standby meanwhile. | The loser gets a cancellation block and stays open. |
| The hedge delay was at most 600 ms, so overload doubled the writes. | It grows with the block's size, and with the average commit. |
| 3 s without a block or publication sealed a stream. | The holder must also fail a probe on the control connection. |
| A node marked down discarded its partitions and replayed others on return. | It stays their successor and keeps its state. |
| Heartbeat and stall timeouts were fixed. | They grow after false suspicions, and with the frontier step. Unit tests only. |
| The status counted open streams, which a stalled leader could not update. | Up to 16 members, it asks for new heartbeats, which report a missing standby. |

Other ways to keep the losing stream, none of them built:

| Option | Why not |
|---|---|
| Count the block on both streams | Exact late counts would need a request ID in every summary. |
| Overwrite the block | After a crash, the holders could have different valid blocks at one offset. |
| Omit it from the writer's index only | An index derived from the log would differ. |
| Use the loser again only in the next epoch | No standby for up to a second. |

Seven busy loops on each survivor's core for 18 s, which left a node a quarter of a core. One run each, both without
proportional admission; the second has the third row's slots and pauses too, so the gains are not separated.

| | Before | After |
|---|---|---|
| Seals logged | 18 | 0 |
| Failed attempts on the starved nodes | 45,182 | 0 |
| Slowest attempt | 20 s | 3.5 s |
| Decision lag 16 s after the loops ended | 35 s | 2 s |

## Result

At c32526b, with proportional admission and the other changes to the data path, alternating with aff8c3d:

| Fault | Slowest request before, ms | After |
|---|---|---|
| Pause | 1,378 | 794 |
| Partition | 1,815 | 537 |
| Pause | 2,337 | 994 |

No request to a survivor failed, and the decision lag stayed within 15 s. **The margin under 1 s is small**, and p99 during
a resend is 500 to 860 ms. Until the resend it is 105 to 127 ms. After SIGKILL, which causes no burst, p99 was 154 ms and
the maximum 220 ms (one run). The busy loops again sealed no stream; admission refused 4,495 attempts.

Not measured: separate machines, a failed node other than the first founder, and a takeover at the default lookback.

[scheduling.md](scheduling.md) continues this work, and replaces the pauses.

## Five nodes at 70% of peak

In the fourth independent check, every single fault at 70 to 80% CPU use caused refusals. I used the same kind of cluster, with
the real generator, and attributed `perf` samples to components by second. [The last section](#the-verified-runs)
has the set-up and the verified runs. **The host's speed changed by up to a factor of two within a minute**, so a fixed rate is only
nominally 70% of peak. Every run was made once, and the gains of the smaller changes are not separated.

Without a fault, requests take 76% of the CPU time, indexes 7%, assembly 11%, and Raft and the rest 6%. My guess that copying
streams dominates a recovery was wrong: it took at most 13% of one core over the cluster, without its transfers. A takeover
took about 3.5 CPU-seconds at a 5 s lookback, and storing a bucket 13.

| Finding | Change |
|---|---|
| Priority ended in the middle of a failover. This caused most of the refusals. | [A rising share](scheduling.md#a-share-that-rises-with-the-lag) |
| The busiest survivor divided its spare 15% between a replay and current partitions, while the others idled. | The partitions that are furthest behind go first. |
| Storing took 12 CPU-seconds of fetching instead of 8 while a returning node took back shard leadership. | No rebalancing of leaders during a backlog |
| Page faults on a replay's new buffers took 17% of a core. | Steps of 16 MiB instead of 32. Keeping more buffers in the pool did not help, and was removed. |
| Saturated nodes were suspended as stalled. | 20 s more for busy nodes |
| A node that resumed after 25 s saved the requests in its sockets: 596,618 late spans. | It refuses for 2 s, and no span was late. With a fixed hint, those requests reached the others at once and took 1.8 s, so the hint is random. |
| A restarted node refused up to 38 requests before it had a stream. | It opens its ports afterwards. |
| A stream that its writer never published stopped assembly for 10 s after the leader's restart. I infer a lost response to its opening. | The writer seals streams that it does not use. |
| A review found that the slower release could delete a relisted copy, from an old state. | It checks each file against the newest. |

### Failed runs

None of these was verified.

| Load | CPU use before the fault | Result |
|---|---|---|
| 1,670,000 spans/s, whole cores, a partition | 78% | 18,018 refusals, and a lag of 46 s when my limit on tmpfs ended the run. The generator was saturated too. |
| The same on the final code with 1-minute buckets, a partition and then a pause | 76% | No refusal by the other nodes, slowest 2.0 s. The lag was 44 s when my limit on tmpfs ended the run. |
| 790,000, half cores, before the 15 s allowance | 82% | 92,907 refusals after a SIGKILL, 12,723 after a pause and 650 after a partition; 37,125 late spans |

The last rate was 70% of a closed loop's average including its first 30 s, in which no window closes. After that failure I
excluded those 30 s, which gives the 700,000 of the verified run.

### A restart before the node is marked down

Such a node kept its partitions and replayed all of them alone. With the default lookback, an
[independent check](independent-check.md#one-failed-node) saw a lag of 58 s, and the whole cluster refused for 24 s. The controller
now divides an early replay among the current nodes: a lag of 30 s and no refusal, in one run on somewhat less busy nodes.

| Option, not built | Reason |
|---|---|
| Reassigning when the process registers | After a restart of all nodes, each would replay other nodes' partitions as well as its own. |
| A second engine that replays only what reports need | About a third of the work, but links and sealing would still wait for the whole replay. |

### What remains

- **The resend.** Each survivor gets 835,000 extra spans within about 0.6 s, at 1.1 µs each: 0.92 s on an average core. About 85% of
  a resend's samples were on the acknowledgement path, and the rest mostly indexes and garbage collection. Requests were
  answered in order. Only more nodes, a shorter timeout or a longer backoff in the clients would leave a margin under 1 s.
- **The default lookback.** It would need over 200 GB of tmpfs at this rate. At 120 to 155 ns a replayed span, a takeover would cost
  40 to 50 CPU-seconds, with under one core to spare. A checkpoint of the trace table and closed windows would avoid that, for about
  11 more bytes a span on the network and the disks, whose targets have no such room. It was not built.
- **One slow core decides.** Partitions and clients are spread evenly, so the slowest survivor sets both latency and lag.

## The verified runs

Five TLS nodes in three zones on the shared machine, each with a network namespace and tmpfs, under gzip load from
`gen --verify --faults --pair-links 0.01`. Each figure is from one run, and no verified run had a violation or a late span.
Latency is in ms from the scheduled time, on the nodes that did not fail. None of those refused or failed a request.
The machine's speed varied by up to a factor of two, so the rates are only nominally 70% of a closed loop's. Runs at higher
CPU use [failed](#failed-runs).

One core a node, a 20 s window, a 5 s lookback and 1-minute buckets, on `a42a889`:

| Nodes; spans/s | CPU use | p99; p99.9 | At a bucket's start | p99 for 20 s after a SIGKILL |
|---|---|---|---|---|
| Target | | 25; 100 | 25; 100 | 250 |
| 5; 1,670,000 | 61% | **117; 177** | **152; 207** | 106 |
| The same again | 67% | **110; 173** | **140; 220** | 119 |
| With `--max-commit-delay 5ms`, unverified | 71% | **73; 114** | **85; 135** | |
| 3; 1,000,000, unverified | 51% | **63; 101** | | 121 |

Half a core a node, the rest taken by a busy loop; 700,000 spans/s, 20,000 flows, a 30 s window and lookback and 2-minute
buckets, on `1ce8eed`. The nodes used about 45% of their CPU time before the SIGKILL, and about 70% from then until the last restart.

| Fault | Slowest request; target 1,000 | Highest lag, s | Last lag over 12 s, s after the fault began; target 30 |
|---|---|---|---|
| SIGKILL for 45 s, at a bucket's start | 312 | 17 | 20 |
| Pause for 35 s, followed by a bucket's start | **1,945** | 28 | **65** |
| Partition for 25 s | **1,792** | 26 | **46** |
| Rolling restart, each step after `status --wait` | 378 | 28 | 28 |
| Adding a node, then draining it | 160 | 11 | |

Every bucket was sealed within 40 s of its end. A shorter run on `9bb6e4f` had a 10 s lookback, 10,000 flows in 1-minute
buckets, faults of 20 to 25 s and no rest between them. In the table's order, its slowest requests took 457, **1,421**, **1,281**,
343 and 331 ms. The lag reached 35 s, the pause's lasted **47 s**, and buckets were sealed within 54 s.
