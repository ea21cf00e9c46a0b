# Admission under overload

The sections up to [Bursts](#bursts) describe the first design, and that section the second. [Turns](#turns) describes the
third, which [slices](admission-slices.md) have replaced.

## Problem

At three times capacity, five 2-core machines acknowledged 24% of capacity ([independent-check.md](independent-check.md)).
A node refused only after scanning a request, once its append queue was 2 s old. Its heartbeats and replication waited
behind all scans, and the cluster then refused everything for minutes.

## Method

*Local* runs put three nodes on one core and the generator on five, with gzip, TLS, no retries, 4,000 flows, a 10 s window
and 1-minute buckets. Other work shared the machine. Unless noted they are single and unverified. Runs of about a minute
overstate the steady state, because nothing is stored during the first window. Capacity is the highest rate without
refusal or a growing lag. It rose from about 360,000 to 420,000-480,000 spans/s through other changes during this work.

## The node's controller

| Option, local, 1,000,000 spans/s offered for 60-65 s | Acknowledged spans/s | Mean time to acknowledge |
|---|---|---|
| Before (900,000 offered, after a slight overload) | 2,000 | timeouts |
| Share = threshold / delay, separately for the scheduler and the append queue (after 50 s below capacity) | 216,000 | 1.0-1.7 s |
| The square of that, from a delay of 2 s on, with incomplete shapes deferred | 266,000 | 1.0-1.3 s |
| One proportional-integral loop on the greater of the two relative delays, random choice | 248,000 | 0.2-0.6 s |
| **The same, with connections taking turns** (30 s period) | 304,000 | 0.2-0.6 s |

The gain of deferring was not measured alone.

- A failover makes clients resend seconds of requests at once, and that must cause no error. A threshold that sinks
  whenever the delay is high would refuse them. So the loop starts only at a delay of 2 s.
- The first queue of an overload drove the integrator so low that the core was a quarter idle 10 s later. Its rate is now
  limited to a factor of two in 2 s.
- Uncompressed requests were scanned on their connection's goroutine, so their backlog stayed in the sockets: no refusal
  for 30 s, and then 7,800 timeouts. With a backlog they now get their own goroutine: 588,000 of 1,700,000 spans/s and no
  timeout.
- The scheduler's target was 40 ms in all runs but the last ones. Storing alone caused up to 31 ms on the virtual
  machines, so I raised it to 100 ms. Neither that nor the 1 KiB stream window (16 KiB before) was measured alone.
- Refusing 4,000 gRPC requests/s over TLS took 0.39 cores on the virtual machines, about 100 µs each, mostly in system
  calls and TLS. Caching the encoded status would save 2% of an overloaded node, and was not built.

## Torn traces are the main cost

A trace that loses a subtree still has one root and no orphan. It is a new *complete* flow, and cannot be deferred. I
counted shapes offline, by admitting a third of the generator's requests:

| Choice of requests | 10,000 flows, 30 s: complete; incomplete | 40,000 flows, 60 s, share between 25 and 41% |
|---|---|---|
| No refusal | 10,000; 0 | |
| Random | 34,000; 54,000 | 127,000; 187,000 |
| All nodes accept for 1 s of every 3 s | 29,000; 33,000 | |
| The same, 2 s of 6 s | 24,000; 22,000 | |
| Hosts take turns, 30 s period | 22,000; 28,000 | 96,000; 123,000 |
| **2-minute period** | | 62,000; 79,000 |
| 10-minute period | | 61,000; 81,000 |

Accepting everything for 2 s at three times capacity would queue requests for 4 s.

With one client, turns are an on/off switch, and a model of the queue lost 23% of its throughput. A floor on the rank,
a triangular rank, jitter, slower adaptation, freezing the integrator and raising it on an idle node each kept that loss
or gave delays of 3 to 11 s. The rank is now random if over 5% of the requests follow one of the same client.

## The cluster's share

It halves with every 5 s of excess lag. With a linear ramp the loop's gain would grow with the offered load. Storing
follows admission by a window, so the share still swings, as the run below shows.

## Results

Local, 1,200,000 spans/s for 70 s, alternating: 1,700, 3,200 and 400 spans/s before; 272,000, 383,000 and 289,000 with a
30 s period, which is 60-85% of 450,000. Single runs at 1,100,000: plaintext HTTP 371,000; clients that retry for 10 s
315,000; a memory budget of 256 MiB about 300,000, with at most 288 MiB of RSS. With a disk budget of 1 GiB, at most 992 MiB were
used; 15 appends were unconfirmed. Limited disk bandwidth was tested only in the model.

Three 2-core virtual machines, TLS, 40,000 flows, a 30 s window and 1-minute buckets sustained 560,000 spans/s but not
700,000. Each server got about one core; the tunnels and steal time took much of the rest. 2,100,000 spans/s were offered:

| Run | Result |
|---|---|
| 30 s period, background work pausing for requests, four verifiers reading | Stopped after 140 s, at a lag of 85 s and no admission. Storing was the limit, and the reads took over a fifth of the CPU. |
| 2-minute period, no pauses after a refusal, unverified | 525,000 spans/s. By minute: 749,000, 384,000, 300,000, 678,000, 513,000. Lag at most 70 s. |

By mistake, the second run had 245,000 spans/s more in its first minute, and only 245,000 after the overload instead of
490,000. The lag then fell slowly, because incomplete shapes resumed whenever refusal ended. They now wait for any backlog
of complete flows above 10 s. The machines were 15-24% idle while storing was behind: a node fetches one batch at a time.

The last three local runs had the final controller, and a disk budget of 2.4 GiB, which leaves almost no room for deferring.
Other jobs ran on the same cores during the first two, and capacity was not measured under that interference.

| Spans/s offered | Result |
|---|---|
| 1,400,000 for 100 s (the generator needed 137 s), then 330,000 | 206,000 spans/s. **Refusals had not ended 55 s after the overload.** 330,000 may have been above capacity. |
| 1,400,000 for 5 minutes, verified | **217,000 spans/s, 48% of 450,000.** No violation, 18,900,154 traces exactly, no unknown outcome, lag at most 24 s, 434 MiB of RSS, 2.0 GiB of disk. |
| 280,000, then 1,400,000 for 50 s, then 280,000 | 299,000 spans/s. Requests took up to 9 s at the start of the overload. Refusals ended after 7 s. |

Nothing collapses any more, but 80% of capacity is not reached reliably. What remains is the cost of storing torn traces.

## Bursts

### Problem

The first design was metastable. Its throughput under overload was below 70% of capacity, so a backlog of retries at
that load never drained. Three nodes on one core with a capacity of about 380,000 gzip spans/s acknowledged 259,000 of
1,400,000, and still refused 40 s after the load had fallen to 330,000. Their profile: 23% scanning, 21% inflating requests
again for storing, 15% reading connections (7% at capacity) and 9% assembly. Three more causes were found by reading:

- A backlog of complete flows above 10 s deferred incomplete shapes without limit, and so retained every stream.
- Refusal began when the oldest request had waited 2 s. The newest then waits that times the overload factor.
- Go's memory limit was the whole budget, but does not count the executable.

### Method

Pinned processes on one core, tmpfs, no TLS, a 30 s window, and single unverified runs unless noted. The machine was
shared: a fixed task on the servers' core took between 0.7 and 1.1 ms, and changed within seconds. **Capacity is therefore
known only to about 25%, and no change below was timed alone.** The gains are shares of CPU profiles.

### Which requests to refuse

Counted offline, admitting 30% of 1,150,000 spans/s for 60 s:

| Choice | Traces | Torn | Shapes of 4,000 flows | Shapes of 40,000 flows |
|---|---|---|---|---|
| Random | 5.5 M | 79% | 50,000 | 261,000 |
| Connections take turns (first design) | 5.2 M | 77% | 15,000 | 110,000 |
| **All nodes for a part of each 5 s** | 3.3 M | 14% | 34,000 | 133,000 |
| The same, 10 s | 3.2 M | 7% | 26,000 | 97,000 |
| The same, 20 s | 3.1 M | 4% | 21,000 | 77,000 |

I had expected bursts to make fewer shapes too. They do not, because each end of a burst tears differently. I chose them
because most traces stay whole, and because a client that retries on its connection is admitted within the window. With
a 10 s period, gzip requests waited over 4 s. Commit 0d15e11 has the first design with the other changes of that time.

### The length of a burst

| Controller, in the fluid model of `duty_cycle_test.go` | Throughput | Highest backlog |
|---|---|---|
| Proportional-integral on the lag | 80-104% | 13-79 s, in a limit cycle |
| On the unfinished requests, with capacity as the mean of the admitted and finished rates | 100% | 11-14 s |
| **The same with the rules below** | 99-102% | 10-24 s |

The model has no tearing and no start of a bucket. Real runs needed these rules:

| Observation | Rule |
|---|---|
| The share took 40 s to fall, while nodes refused parts of each burst. | The first interval is 5 s, and counts refusals. |
| A low first estimate left the core 45% idle. | The estimate grows without a backlog. Growth by 10 or 25% oscillated. |
| A new leader admitted everything for 9 s. The lag reached 42 s, and throughput fell to 91,000. | It resumes the share. |
| After a crash of all nodes the estimate was so low that the core was 68% idle. | Bursts end with an excessive lag. |

### The cost of a burst

| Change | Before | After |
|---|---|---|
| Cached status, and one read a second between bursts: reading connections | 18% | 9% |
| Admitted requests wait at the client: allocation and collection, uncompressed | 20% | 10% |

### Results

Five nodes in three zones, 230,000 gzip spans/s, 16,000 flows in 1-minute buckets, retries for a minute. A zone is paused
from 45 to 70 s, and all nodes are killed at 100 s and started at 110 s. With 4,000 flows the first design recovered too.

| Design | Result |
|---|---|
| First | Still refusing at the end, 170 s after the restart. The clients' backlog was growing, and the disks were at their limit. |
| Bursts | Refusals ended 113 s after the restart. Verified, without a violation. The load alone then took 85-99% of the core. |

Adding five nodes to five at 250,000 spans/s with 4,000 flows, and draining and removing them, refused nothing.

Three nodes with 1 GiB each, 4,000 flows and one bucket were offered 1,650,000 uncompressed spans/s for 5 minutes. They
acknowledged **291,000 spans/s**, with no violation and exact counts. The slowest attempt took 6.2 s. That is 53% of the
550,000 that I had extrapolated from CPU use, but the machine was slower during this run, and a measurement of capacity
beside it failed. The load then fell to 385,000, which took 93-99% of the core. Refusals ended within 20 s, **resumed at
about 7% of the requests, and continued until the run ended 70 s after the overload.** An earlier build on a quieter
machine stopped refusing after 22 s.

### Failures

- In three runs the generator lacked CPU time and sent up to 150 s late, in disorder. Bursts then tear like a random
  choice. Side by side they acknowledged about 215,000 spans/s and the first design 320,000, and the recovery failed.
- With a 512 MiB budget at 385,000 uncompressed spans/s, the live heap was 345 MB. RSS stayed at 483 MiB under overload,
  but the collector ran four times a second, and about 210,000 spans/s were acknowledged.
- A bucket's start under overload stores about 40,000 shapes instead of 4,000, which takes 20 s of the core. Refusals take
  another 7 to 9%. These two keep a one-core cluster below 80% of its capacity. Larger ones were not measured.

## Turns

### Problem and method

An independent check measured 39% of capacity with bursts, and a lasting overload after one failure. Three defects had
distorted that run and earlier comparisons:

- The generator kept five times a request's size, ran at its memory limit, and sent late. It now offers 1,700,000 gzip
  spans/s with 3.5 to 6 cores.
- Over TLS, a refused connection paused after each record, because a short read counted as an empty socket.
- Ranks became random whenever a busy node read several requests of one connection at once.

Three nodes shared one core, with TLS, gzip and 4,000 flows. Other jobs moved capacity between 340,000 and 870,000 spans/s,
within seconds. A fixed task on the core explained only part of that. Two cores slow down together, so I compared clusters
that ran at the same time, and shares of profiles. **Every figure is from one run.**

### Which requests to refuse

Counted offline for one minute at 1,400,000 spans/s, admitting 28%, which is about 45,000 requests:

| Choice | Flows stored whole | Shapes | Requests inflated again |
|---|---|---|---|
| No overload | 4,000 | 4,000 | 1,300 |
| Random | 3,850 | 52,500 | 28,100 |
| Bursts every 5 s; 10 s | 4,000 | 36,100; 28,400 | 16,200; 9,500 |
| Ranks that rotate continuously in 2 minutes (first design) | 2,620 | 24,200 | 16,400 |
| **Constant ranks** | 870 | 9,700 | 4,500 |
| The same, with a share that varies by 10%; 30% | 1,020; 1,320 | 11,500; 15,300 | 6,100; 9,000 |

Constant ranks are the cheapest, need no estimate of capacity, and do not depend on how long exporters batch. **Bursts store
far more flows whole**, which is the price. [admission-in-bursts.patch](experiments/admission-in-bursts.patch) restores them.
In their one run with the repaired generator, throughput fell from 690,000 to 20,000 spans/s in 90 s, at a lag of 64 s. They
were not run with the repaired pause, so the comparison of the designs rests on this table.

### The controller

Each node has one proportional-integral loop on its queue. Lag acts on it through the CPU share of background work.

| Change or option | Result |
|---|---|
| Pausing refused connections, before; after repairing the pause | Reading connections took 12.5%; 10% of the core instead of 18% |
| Detecting few clients at a distance of 64 requests | About 23,000 shapes a bucket instead of 35,000, and a lag of 26 s instead of 64 s |
| No minimum share for background work; 35%; **50%** | Highest lag 54 s; 49 s and a needless takeover; 26 s |
| Turns of 1 minute; **2 minutes** | A bucket with a change of turn has 20,000 to 24,000 shapes, others 14,000 |
| FieldLZ for the first 12 s of a bucket | Extraction fell from 8.2% to 5.2%, and writing grew by as much. Not kept. |
| A cluster-wide share that halves with lag; **all or nothing** | Highest lag with random tearing 71 s; 46 s. I expected it to end that overload too. It did not. |
| Ranks by IP address; taking a summary batch only at the scan | Not measured alone |

Percent of the core in two simultaneous clusters with 1-minute buckets and turns, at 662,000 and 462,000 spans/s:

| | Scanning | Connections | Extraction | Applying Raft entries | Allocation and collection |
|---|---|---|---|---|---|
| Closed loop | 41.4 | 5.7 | 1.5 | 1.4 | 4.2 |
| Overload | 33.7 | 9.2 | 9.2 | 2.1 | 6.9 |

### Results

[benchmarks.md](first-release-benchmarks.md#overload) has the three full runs, on about 1769d3b, a42a889 and 81f8580.

- The first run's 90% is too high. The fixed task took 963 µs during its closed loop and 863 µs during its overload, from
  which I estimate 77%.
- The two runs without retries had no violation, and exact counts of 31,477,974 and 28,144,137 traces.
- In the run with retries, trace counts were exact, but each of the three overlapping generators failed P5, because
  `spans_late` includes the others' spans. Their expected counts add up to exactly the 811,301 counted.
  Its closed loop reached the disk budget, so its capacity is too low.
  Its refusals fell to 50 a second after 60 s, and rose again as a bucket's shapes became due and the core slowed.
- The slowest attempts, at the start of an overload, took 4 to 8 s, which can exceed the Collector's timeout.

Unverified runs with retries for a minute, in thousands of spans/s. Capacity was not measured beside them.

| Clients | Bucket | Offered | Acknowledged | Load afterwards | Last refusal |
|---|---|---|---|---|---|
| Own queue and connection | 1 min | 1,250 for 120 s | 358 | 290 | 13 s |
| Shared queue, changing connections, at the same time | 1 min | 1,250 for 120 s | 243 | 290 | **Not within 120 s** |
| The same | 10 min | 1,450 for 260 s | 420 | 340, about half of capacity by then | 52 s |
| The same, with or without old incomplete shapes in the fetches of complete flows | 1 min | 1,400 for 130 s | 233 | 320 | **Not within 120 s** |

A full shared queue drops requests at random, whatever the server admits. Storing those shapes leaves less throughput than
the load, so the queue stays full. That state is still metastable.
