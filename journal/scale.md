# Scaling to 64 and to 1,000 machines

The results are in [docs/scale.md](../docs/scale.md). 64 machines worked at the first attempt. 1,000 nodes needed relays.

## Changes before the runs

Only the first two were measured separately. The others come from reading the code with 1,000 nodes in mind.

| Change | Evidence | Gain |
|---|---|---|
| Count stacks and globals in the collector's target | 200 idle nodes: median 49 MB, maximum 64, with a live heap under 4 MB | None: 50 and 68 MB. A wrong guess. |
| Tune the collector only just after a collection | `/gc/scan/heap` includes garbage, so the target rose as the heap approached it | 43 and 53 MB |
| List followers once per metadata version | 10% of an idle node's profile at 200 nodes | |
| Cache an index for a frontier step, with its verified header | The cache lasted 3 s and a step 5 s. Each read copied and checksummed 16 KB. | |
| Call 32 peers every 30 ms | A call costs about 180 µs over both sides, so 1,000 at once block one core for 180 ms | |
| 1,024 partitions at 64 nodes, not 256 | One of 256 is 660 MB to replay, or 10 to 35 s on these machines | The takeover took 12 s, so closed-trace checkpoints were not built |
| `TCP_USER_TIMEOUT` in the generator | A destroyed machine's connections would stay open for 15 minutes | |

1,000 real processes on the shared 32-core machine told little: they were starved. Of two runs, one lost its metadata
leader repeatedly. I blamed the machine and added only a short retry jitter. It was an early sign of the next failure.

The simulator's constant pointer hash made a map with about 900 keys split without end, at 1 GB/s. Runs above 100 nodes
hash pointers normally, and so do not replay exactly.

## 64 machines

One server had 21% steal time and a mean commit time of 58 ms against 10 ms. Its requests queued for up to 3 s before it
refused any, and they were 1.6% of all, so it set the cluster's p99. Refusing after a few hundred milliseconds would move
them elsewhere sooner. Not tried.

The copies of the destroyed machine's streams come from its few neighbours. One sent 147 MB/s at first.

## 1,000 machines, first attempt: no leader

All nodes joined within 6 s of the cluster's creation. 12 s later, as a million connections were being opened, the leader
lost its term, and 40 s after that there was no leader. By the code, every node without a leader sent discovery calls to
all three replicas each second, and its heartbeat and each stream operation retried separately: about 2,000 calls a second
for each one-core replica. The tunnels of 24 machines had also failed.

Now a node's calls share one random delay of up to 4 ms a member, and other nodes than the replicas run discovery once
in 40 ms a member. The second attempt formed, and replaced a killed leader in 2 s. But it also had the replicas on larger
machines, a staggered start and no broken machines, so **the gain of the code change alone is unknown**.

## Second attempt: a feedback loop

| Time under load | Event |
|---|---|
| 0 to 60 s | 100 hedged commits a second, each of which seals a stream. The machines are 43% busy. A few nodes miss the 3 s heartbeat timeout every 10 s. |
| 70 s | The leader suspends 101 nodes within 10 s for stalled assembly. Over 200 partitions are replayed, each from 1,000 nodes. |
| 80 s | 476 down marks in 10 s, which start more replays. The cluster refuses spans. |
| 160 s | Only the three killed nodes are down. |
| 230 s | Refusal ends. The idle cluster still has lags of 25 to 70 s for two more minutes. |

My retry delay made this worse: after one failed heartbeat a node waited up to 4 s, and the timeout was 3 s. The timeout
now includes two such delays, and at most four nodes are suspended at once. Both have unit tests only.

Open at that time:

- The stalls' first cause is not known. One slow holder or shard can make many assemblers look stalled.
- Every step waits for the slowest of 1,000 holders, and a cursor for the slowest of 1,000 assemblers. Relaying indexes
  through about 32 groups would replace 1,000 calls a step by 64, for twice the bytes. Not built: I had estimated 4% of a
  core for the calls, which held, but had not counted the tunnels or the slowest machine.
- The p99 of 545 ms is not explained. The generators shared their machines with two or three nodes.
- Sending a new binary to the overloaded machines took 5 minutes, which left too little time for the verifier. Stop the
  nodes first.

## Relays

Each assembler called every node in each step, which is a million connections at 1,000 nodes.

| Option | Assessment |
|---|---|
| Writers push indexes through a tree | A second path beside the pull that takeovers need. Not built. |
| Longer steps | Lag grows with the cluster, and the connections stay. Not built. |
| A caching relay for each pair of a writer group and a partition band | Chosen. The reader still lists the streams that it needs, so a relay cannot make a result incomplete. |

Single runs on a shared 32-core machine, with each change by itself:

| Change | Nodes | Before | After |
|---|---|---|---|
| Relays | 400, idle | Median 2.0% of a core, 940 descriptors | 1.0%, 390 |
| Spread the calls over half a step | 500, 100,000 spans/s | p99 293 ms, with a spike every 5 s | 153 ms |
| Three reader phases instead of one delay per reader | 200, idle | p90 3.5%, maximum 4.6% | 2.3%, 4.0% |

The third row repairs a cost of the second that I had not foreseen: reports no longer arrived together, so each became a
Raft commit of its own.

At first a relay that could not reach a holder answered with the other streams. Every step then waited 10 s for it. It
now fails the call, and readers avoid it for 30 s.

1,000 processes on that machine were still starved. Two runs on separate machines followed, which also had the
[failover changes](failover.md), so they do not isolate the relays. The first (`788a555`, 20 eight-core servers,
2.4 million spans/s for 60 s, three kills) had a p99 of 155 to 158 ms, a lag of at most 19 s, and passed each client's own
checks. I released the machines before I saw that the ledgers had not been copied, so its counts are unchecked. The
second is in the manual. Its kills were 12 s apart instead of 15 s, and its lag reached 44 s.

The simulation passed six seeds at 130 nodes. Its ordinary seeds are too small to use relays.

## The lag of 44 s

The nodes' logs explain it. The first killed node was marked down after 31 s, and the normal lag is 9 s.

| Time | Cause |
|---|---|
| 11 s | The heartbeat timeout: 3 s, plus 8 s for finding a leader. The leader was killed just before it would have acted. |
| 1 s | The election. A new leader starts every timeout again. |
| 18 s | The overload timeout of 10 s, plus 8 s. The third kill took as long to detect, which shows that this timeout applied. By the code, any two members with a gap of 3 s selected it, although the search for a leader causes such gaps. |

A heartbeat's timeout also included its wait for the search delay. One that was cut short made the node forget the leader.

The leader now pings an overdue member, and allows the 8 s only if it answers. Gaps within that allowance are no longer
evidence of overload, and a caller's own timeout keeps the leader's address. By the timeouts, a failure is now detected
after 4 to 6 s at any size. That is tested with 128 metadata services and with a controller for 1,000, and took about 3 s
with 200 processes. It has **not been run on 1,000 nodes**.

## Soak

The first soak ended when the shared machine ran out of memory and froze for 15 minutes. Its nine finished runs, five of
them after the freeze, had no violation. In the second, the two long-lived nodes' RSS rose by 4 and 11 MB after the
warm-up. An hour cannot tell that from a slow leak.

A third ran for 72 minutes at `aff8c3d` with heap profiles, and its 24 runs had no violation. The medians of RSS for each
10 minutes were 173, 185, 181, 185, 186, 187 and 191 MB on one long-lived node, and 178 to 188 MB on the other. The first
node's live heap grew by 9.9 MB in the last 50 minutes, of which 8.6 MB was the materializer's shape cache. Once-only flows
fill that cache slowly, and it is emptied at its size limit.

A fourth ran for 39 minutes with a heap sample every 32 KiB. RSS reached 214 and 226 MB after 15 to 20 minutes, and was 219
and 224 MB after 30 to 35. Over 15 minutes, the only growth on both nodes that was not a buffer was 1.2 to 1.4 MB of service
names for late counts, which each shard's reporter cached separately. They now share one cache. Faults move the live heap
between 19 and 61 MB, so single samples say little.

A fifth, at `65db3e0`, had no shape cache. RSS [still rose](../docs/scale.md#soak) by 6 and 19 MB from minutes 10 to 20
on, of which 3 and 5 MB came in the last half hour. So the shape cache was not the whole cause, and the rest is unknown.
