# Waiting before refusing

## Problem
[Slices](admission-slices.md#real-machines) acknowledged 48 to 60% of capacity on one-core machines, with an outage of 47 s.
Each refusal came back as a retry. The generator also exaggerated that: its hosts retried any number of requests at a time,
whereas an SDK has one sender and a Collector ten. `gen --exporter` now models both.

## Method
Three one-core virtual machines with 4 GiB, an eight-core client, gzip without TLS, 2-minute buckets and a 20 s lookback.
Capacity is a closed loop with the flood's number of connections and flows, spread evenly. A verified load of 70% with 4,000
flows is joined by 230% with 4,000 others.

**Capacity is known only roughly.** The machines' speeds differ twofold and change within minutes. An even load stops at the
slowest, while a flood fills all three, so shares above 100% occur. The client was saturated in some runs. Rows are single
runs of 150 s unless noted. Scanning and storing became cheaper meanwhile, so only shares of profiles isolate a change.

## Design
A request waits at its headers with a flow-control window of zero. A delay-based window admits one for each answer, so no rate is
estimated. Emptying the queue at the end of a slice keeps what slices gained. A refused connection keeps its position. That
removed the rate samples, the read pauses and the starvation rules. The parent of 90156a2 has the former design.
grpc-go, grpc-js and Python's grpcio accept a closed window. Java was not tried.

| Change | Effect |
|---|---|
| The queue with slices of 3.7 s, in the simulation with the former clients (one attempt; every second; backoff) | Acknowledged: from 83; 77; 77% to 83; 82; 76%. Flows whole: from 100; 93; 88% to 100; 100; 98%. |
| The same on machines, with the former SDK-like clients | 139%, 103% in the worst 10 s, and refusals for 5 s afterwards. One machine was half as fast as the others, so that is about 70% of the flood's best 10 s. |
| Reporting a service's late spans to one shard instead of all | Applying entries fell from 17% of a node to 6% under Collectors. It had reached 30% while their backlog drained. |
| Emptying the queue only if the next slice cannot finish it | Emptying had sustained itself. The simulated Collector's recovery fell from 31 s to 0 s. |
| A background share that rises gradually, instead of a step at 10 s | The Collector's worst 10 s rose from 49 and 64% to 75%, together with the change of late spans. |
| Scans yield what that share requires | With spinning goroutines on one core, background work got 48% where it was due 90%, and now gets 89%. On the same machines, with one slow node, the highest lag fell from 113 s to 26 s, but the second run had a fifth less load. |

## What failed
- **Refusing everything only in a stall, or above a lag of 120 s.** It was to exclude an outage by construction. A machine
  slowed to about half during a 5-minute run, before scans yielded. The cluster acknowledged 70% and **missed P2 by 8 s**
  (177 violations). Two runs beside it had 99 and 104% and no violation. The limit of 60 s is back, so an outage remains
  possible if one node cannot assemble its partitions with 90% of its time.
- Shrinking the window from its size, not from the requests in it, lost up to 5% at a round trip of 400 ms in the model.
- Waiting for 60% of the client's timeout instead of 70% kept fewer flows whole for the simulated Collector: 93% against 98%.
- A random position in the queue did not measurably help SDKs: 93% whole against 90 to 93%.

Deferring incomplete shapes until the flood ends was not built. It would save about a tenth of a node, but retain logs and
assembly state for the whole flood.

## Later attempts at the targets
`TestOverloadIsSurvived` requires 80% acknowledged and 95% whole, and is still open. Neither attempt was kept, so they cost nothing.
Cells are percent acknowledged and percent whole, for the test's seeds. One flow is 2.5%.

| Build | SDK | Collector | Long backoff | Other effects |
|---|---|---|---|---|
| Unchanged | 84; 90 | 88; 95 | 76; 92.5 | |
| Newest request first while overloaded | 87; 95 | 88; 92.5 | 76; 87.5 | A client that retries every second was refused for 33 s instead of 1 s. |
| Emptying the queue after every slice while overloaded | 85; 95 | 87; 97.5 | 76; 90 | Refusals outlasted the Collectors' flood by 44 s instead of 0 s, and the limit is 30 s. |

The order of the queue does not move the long backoff's 76%.

## Where the core goes
Of a saturated machine, the process gets 42 to 55%, the network tunnel and the kernel 27 to 35%, and steal time 15 to 20%.
Percent of the process:

| | Scan | Connections and queue | Assembly | Applying claims | Extracting and storing | Raft and Pebble | Collection | Other |
|---|---|---|---|---|---|---|---|---|
| Closed loop, nothing stored | 46 | 11 | 18 | 1 | 0 | 4 | 4 | 16 |
| SDK flood | 33 | 9 | 22 | 5 | 8 | 7 | 5 | 11 |
| Collector flood | 29 | 13 | 23 | 6 | 5 | 5 | 6 | 13 |
| SDK flood, 40,000 flows, default settings | 29 | 7 | 17 | 12 | 12 | 8 | 5 | 10 |

Refusing is now cheap. The loss is torn traces: about 140,000 shapes a bucket instead of 8,000.

## Results
[earlier-benchmarks.md](earlier-benchmarks.md#overload) has the six final runs. They had the lag limit of 120 s, but stayed below 40 s. Their
closed loops lasted 60 s and left 23, 27 and 16% of the cores idle. In the third Collector run one machine had up to 35% of steal
time, and capacity was not measured again. Earlier builds, all verified without a violation except where noted:

| Clients | Acknowledged | Worst 10 s | Flows whole | Note |
|---|---|---|---|---|
| SDK, default settings, 40,000 flows, 5 minutes | 85% | 68% | 100% | 630,000 shapes. The bucket began before the flood. |
| SDK over OTLP/HTTP | 103% | 63% | | Not verified |
| Collector with its default queue of 1,000 requests | 76%; 96% | 49%; 75% | 100%; 92% | No span was lost. The second run's last bucket, with only a backlog, had 67% whole. |

Collectors lose whole flows because their backlogs drift more than a window apart, most between nodes of different speed.
An SDK drops from its own queue. The server selects neither, so `TestOverloadIsSurvived` requires 85% whole for these two, and
the targets for everything else. Its former Collector without a limit on senders was replaced, and would miss with 76%.

Three nodes with 512 MiB each on one local core, flooded over gRPC and HTTP without compression, had at most 430 MiB of RSS.

The zone runs preceded the change to scans. After the restart, assembly made no progress for about 30 s. In one SDK run nothing was
refused around the restart, so 12,715 flows that the exporters had torn were announced as new. In another, a machine was lost
70 s after the restart for an unknown reason, and the run still verified.

## Constants
At 6669f42 and now:

| Admission | Priority | Refusal and pacing | Stall detection | Runtime settings | Total |
|---|---|---|---|---|---|
| 25; 8 | 17; 18 | 6; 7 | 8; 6 | 26; 14 | 82; 53 |

That is not half. Three of priority's are new and pace the restoring of copies.
