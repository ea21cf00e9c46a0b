# Losing one of three zones

## Problem

At half of the capacity, a killed or paused zone made requests take 9 to 33 s, and the survivors stayed overloaded. That was measured with direct clients and four nodes to a core. The floor:
at 55% the survivors need 83%, which leaves a sixth of their time for the takeover and the copies.

All figures are single runs on a busy machine, through agents, with a 10 s window and 30 s buckets. The lost zone has the metadata leader.

## CPU time

`go run ./bench/failover` gave nine nodes a CPU limit each, at 550,000 spans/s. These runs were not verified.

| Fault; mean use of the limit before it | Slowest request | Failed requests | Highest lag | Every copy restored, with a `lookback` of 50 s |
|---|---|---|---|---|
| Kill; 45% | 0.4 s | 0 | | |
| Pause; 65% | 1.9 s while the agents moved, then 0.8 s | 0 | | |
| Kill; 69% | 6.4 s, for 16 s of the takeover | 0 | 25 s | After 60 s |
| The same with the experiment below; 65% | 2.0 s | 0 | 21 s | Not after 60 s |

So with agents, the existing priorities meet the target, and fail near 69%. By reading, the cause there is the third of the time that assembly is guaranteed, which rises with the lag once requests wait.

One run of three nodes, with both survivors on one core, had 5.2 s at 46%. It had an earlier agent, and a compiler ran beside it. Its repetition at a rate that left the survivors at 80% had 0.5 s.

| Option | Result |
|---|---|
| Copy streams only in the time that decisions leave ([patch](experiments/stream-copies-after-decisions.patch), on `c8f5b9cd`) | Rejected. While streams were copied, the slowest request took 2.0 s against 1.5 s, and the second copies came later. Its better takeover precedes any copying, so it is due to the lower load. |
| Raise assembly's share only beyond a failover's lag | Not built. It changes the response to every overload, for loads above the target. |

Assembly's reserve of memory covered the partitions of one machine, and a zone has several. It now covers a zone.

## Many nodes: route checks

132 processes on four cores, as six machines, took 30,000 spans/s. After the kill of a zone, **the cluster never recovered**: no node was marked down, and all leases expired after 22 s.

Each node checks its route to a silent peer by pinging it through the metadata nodes, until the peer is marked down. The random delay of a check was sized for one failed peer. With 44, the two remaining metadata nodes
got about 3,000 forwarded pings a second (calculated), and the leader no longer got to the step that would have ended them. The number grows with the square of the nodes.

A node now checks one route at a time, so 1,000 nodes send about 600 forwarded pings a second (calculated). A node that has found one detour is in a partial partition, and runs its other checks at once.
My first version only spaced the checks by their delays. That left 1,300 pings a second, which sufficed without TLS. With TLS the cluster had no stable leader a minute after the fault.

| 132 nodes, verified | Kill, first version | Pause | Pause, with TLS |
|---|---|---|---|
| The zone is marked down after | 9 s | 9 s | 9 s |
| Healthy nodes marked down; refused requests; violations | 0; 0; 0 | 0; 0; 0 | **2; 589**; 0 |
| Slowest request | 1.0 s | 1.99 s | **25 s** |
| Highest lag in samples; a bucket is sealed after at most | 32 s; 31 s | 29 s; 38 s | 83 s; 81 s |
| Every copy is restored after | 41 s | 30 s | 53 s |

With TLS, 33 nodes to a core were too many before the fault: handshakes timed out when the first traces were stored, and the leases expired in the two seconds before it. That is the known issue
"Saturated cores". The cluster recovered by itself, and kept the deadline.

The seals of such a cluster reach its members through [referrals](metadata-referrals.md).

## Default settings

Six nodes with a CPU limit each took 125,000 spans/s through 120 agents, with the default window, bucket and lookback. The fault came after 370 s, when the logs had their full size. Both runs were verified.
A node this small has high fixed costs, so the survivors need less than 1.5 times their earlier CPU time.

| Fault; mean use of the limit before it | Slowest request | Failed requests | Highest lag | Every copy restored after | Violations |
|---|---|---|---|---|---|
| Kill; 75%, before the changes below | 1.4 s | 0 | 22 s | 181 s | 0 |
| Pause; 57%, with them | 0.4 s | 0 | 16 s | 94 s | 0 |

Before its fault, the second run had requests of up to 1.6 s: when the first bucket was stored, and at times when tests shared the generator's core.

## 48 machines

On `8d25dc2b`, a zone was cut off at 20 million spans/s, with a backlog of storing. The machines were 40% idle before, and the survivors 10 to 20% afterwards: a node took 1.8 cores, and the network's tunnels and the host most of the rest.
No node read any summaries for 30 s, and all spans were refused after 81 s.

| Cause | Change |
|---|---|
| A replay needs about 45 epochs of each lost writer, which its follower derives from the log in about 0.25 s of CPU time each. It did so on one goroutine, beside all other background work, so the slowest holder needed 30 s for the first eight. | A holder derives the following epochs at once, on half of its cores. |
| A derived index was kept for 15 s, which is less than such a step. Holders derived each epoch about three times. | It is kept until every partition has reported past it. |
| The nodes' own partitions were ahead of the replays, which counted as evidence that the summaries were available. Four healthy nodes were suspended, and their partitions needed a second replay and whole indexes. | A replay is compared only with other replays. |

Three local nodes at 330,000 spans/s and half of their CPU limit show no clear effect of the first two changes: the highest lags after a kill were 20 and 31 s without them, and 14 and 31 s with them.
A CPU limit leaves no idle core to derive on. The node whose host withheld 55% of its CPU time kept its work because it was no outlier: all 16 shards had the same backlog, to within 15 s, as they waited for the same holders. It lost half of its share once the others had caught up.

## 1,008 nodes

21 machines of 8 cores ran 48 nodes each. The cluster collapsed a minute after its load began, and six minutes before a zone was cut off. In the first 10 s, 2,295 of 2,531 detours had one machine at either end.
All went through the three metadata nodes, which have one thread each; two reached 80 to 98% of it. Every node that had a detour then pinged all its silent peers through them at once, the leases ended, and no leader lasted. One had 16,000 goroutines.

| Change | Reason |
|---|---|
| From 51 members on, a node's intermediaries are its first three followers | Forwarding is then spread over all nodes, and cannot stop the leases. A machine that they do not reach is evicted after its probes fail. |
| A node with a detour checks 16 routes at a time, and retries failed ones one at a time. It also probes 16 at a time. | With 200 dead peers, it sent 200 forwarded pings in 3 s. |
| At most a tenth of the machines plus one are suspended | The limit was four from 30 nodes on, and counted the nodes of a machine once. With six machines, that suspended all survivors of a zone. |

With the first two, 180 local nodes on five cores lost a paused zone with no detour, no healthy node down and a lag of 28 s. That run was not verified.

## Pacing and refusal

The same cluster went from 20 million spans/s to none without pacing, because it had finished too little to show a rate. The rate of accepted spans now stands in for it. A stall under a new leader or in a new cluster is thus paced like any other:
not below the offered load up to a lag of 30 s, and down to 57% of it at 60 s. That frees CPU time and lessens what is owed. It cannot prevent the refusal if the backlog is of flows and not of spans.

Three expected failures demanded what an earlier release had documented, and now test the defined behaviour:

| Demand | Why it is wrong |
|---|---|
| 10,000 spans/s for each of 1,000 nodes | That is above the capacity in its own test, and so misses the deadline. |
| No refusal at a lag of 50 s with a window of a minute | The window and that lag leave no time before the deadline. |
| No refusal below assembly's whole budget | The survivors of one failure would then exceed it. |

## Not changed

"Busy failover" remains. Direct clients resend 10 s of requests at once, which has a [floor](checkpoints.md#the-floor) above its target.

## 1,000 nodes on real machines

**Question.** 132 nodes saturate one machine, and the simulated 1,000 have no streams, relays or CPU limits. When a third of 1,008 real nodes fails at once under load,
does the metadata leader mark exactly those down, and is the bucket sealed in time? Six nodes a core need 21 eight-core machines, and one client.

**No run reached its fault.** Each had 48 nodes on a machine, `GOMAXPROCS=1`, no TLS, and 500,000 spans/s through 4,200 agents. The hosts withheld about half of the CPU time
of two to four machines, in different zones, which is a failure of several machines.

| Run | Result |
|---|---|
| 1 | When storing began, thousands of detours around one slow machine went through the metadata nodes. Those saturated, and 962 leases ended. |
| 2, with detours through followers | The leases held. Two slow machines were marked down, and they had both copies of some checkpoints, so decisions stopped. |
| 3, with the eviction of such machines, and those two replaced | Spans were acknowledged for about 100 s. Two and then four other machines were down or evicted, with the same effect. |

Checkpoints were fetched only from live nodes, although streams were already read from any holder. Evicting machines of two zones thus stopped decisions that would only have been slow.
The simulation's schedule `faulty-holders` reproduces that with ten nodes.

| Option | Result |
|---|---|
| Ask holders that are down, once no live node may have more | Chosen. It covers nodes that are marked down for late heartbeats too. Their empty answers prove no loss, because their disks may have failed. |
| Refuse to evict the last live holder | Not built. Standbys are spread over all nodes, so any two machines share a checkpoint, and the second faulty one would keep its clients and its work. It would not help a node that is marked down. |

### At half the density

**Question.** Checkpoints are now fetched from evicted holders. With 24 nodes on each of 42 machines, does the cluster survive until the fault, and then lose the zone in time?

The build was `f9e59f14`, with 2-minute buckets, a lookback of 60 s, and the same load. The nodes used 56 cores and 118 GB. The hosts withheld 35 to 52% of the CPU time of eight machines.

| Time from the fault | Event |
|---|---|
| -40 to 0 s | About 17 nodes on three starved machines of another zone were marked down, and returned within about 20 s. Most of one machine of the zone that was then lost stayed down. Decisions continued. |
| 0 | The metadata leader's zone, 336 nodes, was cut off. |
| 20 s | It was marked down. No other node was, then or later. |
| 35 to 50 s | The cluster refused all spans for assembly's lag, and the client dropped 3.5 million. The slowest request took 18.7 s. |

The verifier found no violation in 161 million spans, 223,210 records and 310,303 traffic series. The last representative was stored 93 s after its bucket's end, and the slowest seal took 117 s.
