# Finchline's peak, and scaling to 1,000 nodes

The current results are in [docs/scale.md](../docs/scale.md), and [those of the first release](#results-of-the-first-release)
are at the end. In that release, 64 machines worked at the first attempt, and 1,000 nodes needed relays. The second was
[reviewed for 1,000 nodes](#the-second-release-on-1000-nodes) and carried [the peak on 24 machines](#finchlines-peak-on-24-machines).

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

A fifth, at `65db3e0`, had no shape cache. RSS [still rose](#soak) by 6 and 19 MB from minutes 10 to 20
on, of which 3 and 5 MB came in the last half hour. So the shape cache was not the whole cause, and the rest is unknown.

## The second release on 1,000 nodes

Templates, checkpoints, service limits and pacing had run on at most eight nodes. None of them costs much more on many. What
would not have held was older: the start of a cluster, and the metadata that a failure causes when there are zones.

### Costs for each node

132 processes ran on four four-core machines in three zones, with the 2,048 partitions of a 1,000-node cluster and its 6,000 spans/s
a node. Each build ran once. The new one had the first two fixes of the next section.

| | `6669f42` | New |
|---|---|---|
| Mean CPU, idle; under load | 1.1%; 4.0 to 4.3% | 1.2%; 4.0 to 4.3% |
| Metadata leader's CPU, idle | 1.4% | 2.2 to 2.4% |
| Median RSS, idle; after 70 s of load | 39; 108 MB | 41; 135 MB |
| Peer bytes a span | 221 to 227 | 165 |
| Stream bytes a span on both disks | 286 | 154 |
| After a kill: highest lag; worst p99 of 5 s | 17 s; 766 ms | 9 s; 222 ms |
| After a kill: the leader's additional traffic | 0.7 MB/s for 20 s | 0.1 MB/s for 10 s |

| Suspect | Finding |
|---|---|
| Definitions in every epoch | With the index header and padding, they add 14 bytes a span and copy at 6,000 spans/s a node, and 37 at 900. |
| Checkpoint ranges and usage in heartbeats | Decoding is 2% of the leader's core at 1,008 nodes, and a control step 37 ms, of which checkpoints are 10. |
| Placing standbys | Partitions times members, about 0.1 s for each change of liveness. It was 7% of the leader's time during a collapse. Not changed. |
| Checkpoint copies | One call for each partition and interval, and 7 bytes a span |
| Runs from memory through relays | No index was written or derived, except the killed node's. |
| Metadata | A snapshot for 1,000 nodes has 150 kB without sealed streams. |
| Pacing | Its floor of 10,000 spans/s a node is above this load, so such a cluster has only the refusal at a lag of 60 s. |

### Sealed streams in the metadata

A sealed stream lists up to 375 extents, about 4 kB, and the leader sends every change to every member. At 1,000 nodes one
seal is therefore 4 MB. The volumes below are calculated. Each change has a unit test.

| Problem | Change | At 1,000 nodes in three zones |
|---|---|---|
| A failed node left the ring of followers, which shifted the followers of a third of the writers. | It stays in the ring, and its writer takes its follower. | 2 writers change instead of up to 666. |
| Each added or confirmed copy sent the extents again. | A delta omits extents that the base has. | A third to a fifth of the bytes |
| A join still shifts the ring. | A writer keeps its list for a random time, unless a node in it changes. | 1.3 GB over 200 s instead of at once. **Not run.** |
| Writers without a suitable follower all took the next node of the ring. | They start at consecutive nodes. | With zones of 12, 3 and 3 nodes, the busiest follows 2 writers instead of 7. |

My first version of the first row made the last one worse: with one of two zones down, every writer chose the same follower.
Followers that the leader assigns would make joins cheap too, but need a new field and a second path for format 3. Not built.

### Two runs

The first had 100 processes on each of ten eight-core machines, and **collapsed before any load**. Until the first report, every
read counted as a replay and bypassed the relays, so a node had 1,900 descriptors. That saturated the slowest machine, which also had
the leader. Its peers then logged 28,000 detours, and forwarding them was 37% of the next leader's time, two thirds of it in
a scan of the members. The lag reached 184 s, and was falling when I ended the run after 210 s.

A new cluster now reads through relays, and the scan is a cached set. The [second run](../docs/scale.md#1000-nodes) had 300
descriptors a node and passed. It also had 14 machines, so **the gain of the code alone is unknown**.

Still open:

- A takeover reads from every member. After the loss of one of three zones, that is about 440,000 connections, which is the
  pattern that started the collapse. Relays would read 32 times too much for a single failure.
- Nothing bounds the detours that many slow nodes cause together.

## Finchline's peak on 24 machines

A rehearsal on five machines at the same 250,000 spans/s a node led to two changes.

| Change | Evidence | Gain |
|---|---|---|
| The generator reorders scalar attributes without recursion. | `--encoder collector` was half of its profile. | 6.2 to 3.9 µs a span, in single runs on a busy machine |
| A further node copies a stream only when the first has fetched no file for a minute. Copies also avoid filling disks. | A copy of several GB takes over a minute, after which peer traffic rose from 155 to 190 bytes a span. | No such rise in the full run |

The [two runs](../docs/scale.md#6-million-spans-a-second) both had a flaw of mine. The first started late, so I ended it by an interrupt, which
tore the traces in flight. The second should have lost a machine too, but I did not destroy it in time. Neither verified a whole bucket.

### The latency miss

These are 40 s of the first run. Steal time is CPU time that the host withheld from the virtual machine.

| Servers | Steal time, of 4 cores | Mean commit | Mean acknowledgement on the server |
|---|---|---|---|
| The slowest | 1.9 | 57 ms | 149 ms |
| The next two | 1.5, 1.6 | 30, 24 ms | 60, 50 ms |
| Three more, which I infer had those as followers | 0.05 to 0.6 | 26 to 32 ms | 48 to 67 ms |
| The other 17 | 0 to 0.5 | 8 to 19 ms | 13 to 35 ms |

The median second's p99 followed the worst server's steal time: 118 to 154 ms in periods with under 0.8 cores of it, and 234 to
398 ms with about 2. A slow server still had idle cores and no backlog, so it refused nothing, and hedges at three usual commit
times rarely applied. In the second run, one client also lost 4 of its 8 cores. No run had only undisturbed machines, so
**the target is not shown for those either**. With 64 machines, one has only 1.6% of the requests.

Not tried: asking a slow node's clients to reconnect elsewhere, preferring the standby whose follower is faster, counting steal time when
`GOMAXPROCS` is lowered, and a shorter commit delay than 50 ms.

### Roofline

CPU time is from 30 s of profiles of all servers, in ns a span, in the middle of a bucket. The floors are rough estimates: from the
fastest known pass for the scan, and from one copy of each byte for sockets and logs. For inflating I know no faster method.

| Step | First run | Second run | Floor |
|---|---|---|---|
| Receive and respond | 186 | 206 | 50 |
| Inflate | 407 | 409 | 400 |
| Scan and encode; service usage | 275; 21 | 281; 23 | 125 |
| Commit, with definitions; write and sync two logs | 91; 44 | 96; 50 | 40 |
| Peer traffic | 104 | 114 | 70 |
| Indexes; assembly; checkpoints | 69; 231; 38 | 77; 239; 39 | 180 |
| Claims, counts and Raft | 116 | 131 | 40 |
| Scheduler, garbage collection and the rest | 101 | 109 | 0 |
| Total | 1,683 | 1,774 | 905 |

| Bytes a span | First release | Now | Floor | What the rest is |
|---|---|---|---|---|
| Disk writes | 290 | 151 | 112, two copies of the [56 that are random](template-log.md#roofline) | 16 of log format, 14 of checkpoints, 9 of Raft and the file system |
| Disk space, per span/s | 133,000 | 56,000 | 40,000, those for `2 * window + lookback` | The same, and a cursor that releases every 20 s |
| Between nodes | 181 | 108 | 56 | 8 of log format, 35 of summaries, 7 of checkpoints, 2 of claims |
| Between three zones | | 97 | 56 | The same, without a third of the summaries and claims |

The bytes between zones are the kernel's counts for each connection. A test machine used 11% of its cores for flowdedup, 9% of its
memory and about 6% of its disk's time, but 64% of the disk space at which it refuses spans. So space limits these machines, to
about 20 with one down. On larger disks the limit is SSD endurance, and then the cost of 51 TB a day between zones.

## Results of the first release

Except on one machine, the nodes are AMD EPYC virtual machines with 4 GiB a core and 24 GB of free disk, without TLS.
Their speeds differ by up to a factor of two. Their traffic goes through tunnels that use their own cores, with a round
trip of at least 2 ms. Each run was made once. The load is the [`finchline` profile](../docs/load-testing.md) with gzip. Server
figures come from each node's `/metrics`.

### Finchline's peak

Commit `12f8083`, 64 four-core servers with default settings, and 40 three-core clients:

```sh
flowdedup serve --expected-nodes 64 --insecure --seeds ... --data-dir ...
flowdedup gen --verify --faults --max-save-delay 5s --compression gzip --rate 6030000 --hosts 9000 --duration 758s \
  --seed 1799386630 --shard-count 40 --shard-index $INDEX --ledger ... --endpoint ... --api ...
```

That is 900,000 traces/s in 40,000 flows, of which the health check is 200,000. The verified load ran from 170 s before
the bucket until 12 s before its end. An unverified load at the same rate, with 40,000 other flows, then continued until
after sealing, so that the verifier did not wait for another bucket. The added machine had no clients.

![Rate, cores, memory, disk, network, latency and decision lag during the run](images/peak.svg)

Each client computes percentiles every second. The plot shows their median and the worst. The CPU peaks are the takeover
and the verifiers' reads.

| Measure | Result |
|---|---|
| Violations, dropped spans | 0, 0 |
| Traces | 682,199,320 counted and expected, none ambiguous, in 4.57 billion spans |
| Records | 86,748, including all 6,748 once-only flows |
| Sealed after the bucket's end | 32.3 s |
| Cores | 21.6 for flowdedup; 51 with the tunnels and everything else |
| RSS | 35 GB; at most 0.75 GB a node, and 1.1 GB during the final reads |
| Network | 0.60 GB/s from clients, 1.09 GB/s between nodes |
| Disk | 0.80 TB, at most 16 GB a node; 1.75 GB/s written |
| Acknowledgement | p50 45 ms; p99 130 to 153 ms, by client; p99.9 2.4 s |
| Decision lag | At most 10 s; 16 s during the takeover |
| Added machine | Replayed 1.5 GB for 16 partitions in 18 s |
| Destroyed machine | Marked down after 4 s. Its partitions were replayed and the lag was normal after 12 s. |

In many 10 s periods of the first six minutes, p99 was 1 to 2 s. One server lost a fifth of its CPU time to other virtual
machines, and its 1.6% of the requests queued. The 2,014 requests to the destroyed machine waited for the client's 10 s
timeout.

### Scaling

The same machines and commit ran as eight clusters of 8, and as one cluster of 64. The offered rate rose every 25 s, and
the last 18 s or more of each step count. These runs are not verified.

| Offered spans/s per node | Acknowledged, 8 nodes | Acknowledged, 64 nodes | Median p99, 8 nodes | Median p99, 64 nodes |
|---|---|---|---|---|
| 100,000 | 99,900 | 100,000 | 78 ms | 89 ms |
| 150,000 | 150,200 | 149,800 | 78 ms | 276 ms |
| 200,000 | 199,700 | 198,300 | 135 ms | 1.2 s |
| 250,000 | 244,600 | 241,100 | 465 ms | 1.2 s |
| 300,000 | 268,800 | 267,500 | 2.0 s | 1.8 s |

The last step is 17.1 million spans/s on 44.5 of the 256 server cores, so the limit may be the clients or the tunnels.
The small clusters ranged from 236,000 to 282,000. Their median p99 is lower because a slow machine affects only one of them.

A verified run at **12 million spans/s** for 60 s with 30 s buckets had no violation and no dropped span, and counted
107,462,600 traces exactly. Its p50 was 34 ms and its p99 460 ms.

### 1,000 nodes

Commit `eaeabb9`, with 1,000 processes on 15 eight-core machines, each with `GOMAXPROCS=1` and its own `--machine`.
Three eight-core clients sent 2.1 million spans/s for 45 s over 4,000 connections; no higher rate was tried on them.
The window was 10 s, the bucket 30 s and the lookback 20 s. Three nodes were killed 12 s apart, the second of them the
metadata leader.

| Measure | Result |
|---|---|
| Formation | All nodes had joined 12 s after the last was started. |
| Violations, refused requests, dropped spans | 0, 0, 0 |
| Traces | 14,104,464 counted and expected |
| Acknowledgement | p50 16 to 20 ms; p99 167 to 171 ms, by client; p99.9 420 ms |
| Idle node | Median 1.5% of a core, p90 2.9%, maximum 8.8%; 55 MB at the median |
| Node under load, in the busiest 10 s | Median 3.8%, p90 7.2%. About as many nodes as lead a shard used 10 to 21%. |
| Metadata leader | 9% idle, at most 13% under load and 29% during formation |
| Nodes marked down | Only the three |
| Decision lag | 9 s, and up to 44 s during the kills. Each bucket was sealed within 54 s of its end. |

At that commit a failure took [11 to 31 s to detect](#the-lag-of-44-s). An earlier version without [relays](../docs/cluster.md#relays)
[failed on 1,000 one-core machines](#1000-machines-first-attempt-no-leader), and that run has not been repeated.

### Many nodes on one machine

Commit `05ca195`, on 10 cores of a 32-core machine, with the data on tmpfs:
`flowdedup up --nodes 200 --window 5s --bucket 20s --lookback 10s`.

| Measure | Result |
|---|---|
| Ready | 200 nodes in 2.2 s |
| Idle RSS | Median 36 MB, maximum 48 MB. After the load: 38 and 55 MB. |
| Idle CPU | Median 0.5% of a core, maximum 1.9%. After the load: 0.6% and 2.5%. |
| 50,000 spans/s for 60 s, with five kills and restarts | No violation, 447,732 traces counted exactly, p99 44 ms |

A load that saturates the cores makes such a cluster lose its metadata leader and refuse spans. On 4 cores, 25,000 spans/s
did so, and the cluster had not recovered 2 minutes later.

### Soak

Commit `65db3e0`, five nodes on one core of that machine, with a 5 s window, 1-minute buckets, a 20 s lookback and 6 minutes of
retention. Twenty consecutive verified runs sent 20,000 spans/s in 2,000 flows, with links, late spans and duplicates,
through 14 pauses, 9 kills, 14 emptied disks and 10 graceful restarts. None had a violation.

![RSS, disk, file descriptors and goroutines of each node for one hour](images/soak.svg)

| Median, for the two nodes that never restarted | Minutes 10 to 20 | Minutes 20 to 30 | Minutes 50 to 60 |
|---|---|---|---|
| RSS, MB | 187, 186 | 190, 200 | 193, 205 |
| Disk, MB | 197, 197 | 202, 203 | 203, 207 |
| File descriptors | 82, 80 | 86, 87 | 84, 86 |
| Goroutines | 128, 118 | 129, 121 | 124, 118 |
