# Checkpoints: a takeover without a long replay

## Problem

A new owner replayed 15 minutes of indexes, so a takeover cost most when the cluster had least to spare. On five nodes at
70% of peak, decisions caught up [30 to 66 s](failover.md) after a failure, and indexes were kept almost three times as long as
the logs. Three mechanisms existed only to hide that.

## Design

The scratch logs already held every closed window and link. They lacked two things for classifying later spans: each
window's last arrival, and late arrivals. With those, they are the checkpoint, and the owner writes nothing twice.

I had planned deltas that chain for each owner. Cutting the logs on a fixed grid of time removed the chains: a segment is
then a pure function of the streams, like a report. That settled most of the hard cases without code.

| Case | Answer |
|---|---|
| Two owners at once | They build equal segments, and a store ignores a range that it has. |
| A rolled-back disk | Its segments are still right. It only lacks the newer ones. |
| A damaged segment | It is a gap in a set of ranges, and is fetched like any other gap. |
| A window that is open at the cut | Its record has its last arrival, which the restore clamps to the cut. The replay repeats the rest. |
| Registration | Heartbeats report synced ranges. The leader takes the minimum over all owners and standbys, and the report cursor. |
| A standby that stays behind | After 15 minutes the old replay needs fewer indexes, so the checkpoint is given up. Disk use is never worse than before. |

The other options were only calculated.

| Option | Reason |
|---|---|
| Copy only the trace table, 11 bytes a trace, and rebuild windows on demand | Links would replay most of the lookback anyway, and indexes could not be released. |
| One file for each partition and interval | 170 syncs for each interval and node. A pack has all partitions and needs one. |
| A standby that runs the engine | Twice the assembly CPU time and memory, and 35 more peer bytes a span instead of 7. |
| Refer to an earlier fingerprint in the same block | About 1 of 7 bytes a span, and lookups could no longer copy records. |

## Results

`BenchmarkTakeover` times the engine alone, for one of 256 partitions at 6 million spans a second. These are CPU
milliseconds in three runs on an idle 32-core AMD EPYC, alternating with the commit before, whose replay took 1,863 to 2,007.

| `lookback` | Replay | Checkpoint |
|---|---|---|
| 30 s | 407, 388, 387 | 146, 136, 123 |
| 5 min | 2,033, 1,923, 1,911 | 242, 319, 259 |

So the engine alone takes 1.7 to 2.4 times as long at the default `lookback`. Prefetching fewer lines during the restore, and
sparing the first sweep of the table, changed nothing measurable and were reverted.

The cluster runs used five one-core virtual machines without TLS, default settings, and 330,000 Collector-encoded gzip spans/s
with 1% of traces linked. A closed loop reached 470,000, with its four-core generator saturated too and the lag at 20 s, so the
rate is only roughly 70% of peak. The first fault came after at least six minutes. The first release was not run beside these.

| Build | Fault | Highest lag, s | Last lag over 12 s, s after the fault began; target 20 |
|---|---|---|---|
| Checkpoints, unverified | SIGKILL | 24 | **38** |
| | Pause for 35 s | 22 | **60** |
| | Partition for 25 s | 21 | **40** |
| Also runs kept in memory (`9004263`), verified | SIGKILL, twice | 17, 12 | 14, 8 |
| | Pause for 35 s, twice | 15, 19 | 11, 15 |
| | Partition for 25 s | 11 | never |

The profile explained the first three rows. The [template log](template-log.md) had just stopped writing runs, so a takeover
made every stream derive 45 s of them: 5.9 CPU-seconds, against 0.7 for the restore and about 0.5 for the replay. Each
partition that moved back did it again. The writer now keeps the runs after the checkpoint in memory, 1.6 kB for each span/s,
and only the failed node's stream is derived. The second build also has a yield before each backfill, and other changes of
those 20 minutes, so the gains are not separated.

In the verified run, 328 million spans had no violation, and the four other nodes refused and failed no request. **Their slowest
requests took 445, 514, 720 and 1,270 ms, so one node missed the target of 1 s.** That node was the slowest machine. In the
samples that I examined, the latency peaked about 36 s into a pause, while replicas and copies were being recreated, and not
during the takeover.

Admission and the background share were replaced after that run. One unverified pause on the later code (`c13d7b7`), after under
five minutes of load, had a highest lag of 13 s, over 12 s until 9 s after the fault. **But two of the other nodes refused 633
requests, and their slowest took 2.2 and 3.2 s.** That was 25 to 30 s into the pause, when the recreation of copies began (44 MB/s
of checkpoints, beside streams and Raft snapshots) and met the clients' second resend. I infer that maintenance now takes the
constant background share from requests, and that its transfers cost far more than the time slice that admits them. The
[second pass](#a-second-pass) confirmed the latter.

Takeover CPU time is the survivors' time in assembly and in serving runs over the 20 s after a SIGKILL, less that of 20 s before
it, from profiles of the second build. The run with a 30 s `lookback` was not verified.

| `lookback` | CPU-seconds | Of which the restore |
|---|---|---|
| 30 s | 1.8, 1.2 | 0.10, 0.12 |
| 5 min | 2.5, 1.7 | 0.56, 0.55 |

That is 1.4 times. Recreating the copies of streams and checkpoints is not included, and does grow with `lookback`.

## Costs

| Resource | Cost |
|---|---|
| Peer bytes | 6.7 a span in the cluster runs |
| Disk writes | The same again for the standby's copy, and a sync for a file or two in each interval |
| Engine CPU time | `BenchmarkSteadyState`: 177 to 206 ns a span against 174 to 186 at peak, and 190 to 203 against 165 to 179 with 85 partitions. It now includes the sync's writeback. |
| Engine memory | 106 bytes for each in-flight span against 90 at peak, and 71 against 64. Most of that should be unwritten segments and buffers. |
| Availability | Any two machines may hold both copies of some checkpoint, so two failures at once stop decisions more often. |

## Deleted

| Mechanism | What it did |
|---|---|
| `FailoverTime` and the failover allowance | Tolerated 15 s more lag for three minutes before refusing or raising the background share |
| `IsBusy` and the busy allowance | Waited 20 s longer before moving work off a busy node, because that added a replay |
| Divided replays | Spread a restarted node's partitions over the others. It now restores them from its own disk. |
| Indexes that outlive their logs | They remain only while there is no checkpoint. |

Their tests went with them. A down owner still stays the successor, and the partitions that are furthest behind still run
first. Both serve the replay of the open windows as well.

## Mistakes

- The engine skipped records below its release time. An owner that started behind the cursor then left a gap in its own
  checkpoint, which the model test found. It now records everything from its start.
- Idle segments were written for ever while a full disk held the cursor: 12 files a minute. Files without records now replace each other.
- The simulation's late spans were at most 1.5 windows late, so none was late only because of another. The planted omission of
  late arrivals needed a workload with longer delays.

## A second pass

The set-up and the final figures are in [earlier-benchmarks.md](earlier-benchmarks.md#one-failed-node). The first release ran on five other
machines, overlapping in time with the diagnostic runs and not with the last one. At peak, the network tunnel, the kernel and the
host take half of each core.

**The peak is uncertain.** Closed loops, without their first 30 s, gave 708,000 spans/s for the first release and 1,110,000 for this
one. Seventy minutes later the same machines gave 720,000: one had become 1.7 times slower, and the generator shared its machine with
a verifier. So 780,000 was above 70% for most of its run, and 500,000 may have been below.

### Causes

Two pauses at 780,000 spans/s before any change had slowest requests of 1,792 and 1,782 ms, and a lag over 12 s until 20 and 21 s.

| Evidence | Change | Gain |
|---|---|---|
| From 23 s on, each node sent 15 to 40 MB/s more and had no idle time, although copying took under a third of its profile. A slice of 1 ms admitted 8 MB. | Sender and receiver charge copies, backfills and snapshots by bytes, for 2 s after a late commit and while decisions are behind. | With the next row: 1,225 and 536 ms, but catch-up in 33 and 11 s. Not separated. |
| The failed node's follower derived, wrote and synced whole indexes at the priority of scans, into the first resend. | It derives only the moving partitions, in memory, with direct reads and templates that outlive an epoch, at the priority of assembly. | From about 1.8 CPU-seconds to 1.2 |
| A quarter of that was cache misses on the templates of skipped spans, and a tenth decoding known definitions. | An array of flags, and a check of the listing | To 0.5 to 0.6 |
| By reading: replaying and current partitions overtook each other until the frontier, and a step kept the priority that it started with. | A step ends where another group is, and its priority follows the oldest epoch. | Not measured alone |
| By calculation: a busy node needed most of a minute before a burst could stop background work again. | Idle time counts while commits are on time. | Not measured alone. A trace of the slowest node showed none, as its commits were always late. |
| A node that was busy storing did not copy a few megabytes in 25 s. | Copying has the priority of storing, since its bytes are paced. | That run was not repeated. |

The price is slower restoring under load. At 780,000 spans/s, each survivor copied about 15 stream files during three faults, so on
such a cluster most of a dead node's streams expire before they are copied.

### The floor

When a partition's connections time out, the clients resend 10 s of a fifth of the load within about 0.2 s. Each survivor gets 2.6 s of
its own load. At 70% of peak, with about 70% of the time on the acknowledgement path, that is 1.3 s; the fastest nodes took 1.1 to 1.4 s
at 780,000 spans/s. Cheaper code raises the peak and leaves this unchanged. Only more nodes or clients with jitter lower it. The
Collector's backoff of 5 s should, but its only run was the failed one below.

### Failed and worse runs

- With a 30 s `lookback` at 500,000 spans/s, three SIGKILLs had slowest requests of 2,068, 442 and 278 ms, and caught up in 20, 11 and
  10 s. The run was verified.
- At 780,000 spans/s, with that `lookback` and the Collector's backoff, the slow machine was saturated before any fault. Nine faults
  then kept the cluster overloaded for 15 minutes, with a lag of up to 140 s, and the clients dropped 15% of their spans. **One slow machine
  still decides**, because partitions and followers are spread evenly. Its successors kept restarting behind the checkpoint, so runs
  now stay in memory for as long as a live successor may read them. I emptied the nodes before the verifier had read the second
  bucket, which was not sealed 135 s after its end, so the check failed and shows nothing.
- The new gauge of the checkpoint's lag divided by zero before a node had joined. That run's logs showed it.

### Steady state

Profiles of the cluster at 780,000 spans/s gave 1,830 ns a span: the engine 205, indexes 60, reports 25 to 30 and checkpoint files 15. The
engine's profile is flat. One hash for each span, one cache miss for each trace and two passes over 36 bytes would take about 50 ns.

| Change | Result |
|---|---|
| An index in memory is a list of sections, built in a reused buffer | `BenchmarkBuildIndex`: 44, 42 and 42 ns a span, against 54, 57 and 67 |
| That, and no margin behind the checkpoint without a successor | Kept runs on three nodes at 300,000 spans/s: 361 MB against 476 (one heap profile each, the latter with 32 partitions) |
| A node drops the runs of its own partitions | 276 MB, or 0.9 kB for each span/s. Peak RSS 1,996 MB against 2,091, in one verified pair. |
| One limit for all free buffers, 1/32 of the memory budget | They could reach 600 MiB before. |
| Grouping decisions before building claims; reverted | 0.66, 0.76 and 0.84 s in `BenchmarkSteadyState`, against 0.57 to 0.62. I had credited it with the gain of a bucket sort of the same hour. |
| Prefetching runs while partitioning them; reverted | 42, 48 and 54 ns a span, against 44, 42 and 42 |
| Huge pages for the whole heap, on two of five nodes; not used | The table's prefetches took half the time, which is about 1% of a node's. |
| 32 partitions instead of 256; not used | The engine took 10% of a node's time instead of 15%, in single runs at different times. A cluster could not grow as far. |

| Option, only calculated | Reason |
|---|---|
| Keep no runs | Every node would pay the follower's 0.5 CPU-seconds and read 420 MB, with about 0.06 s a second to spare. |
| Send the writer's own partitions to its follower | No derivation, but 12 more peer bytes a span on three nodes |
| Keep the runs on disk | A quarter more disk writes, to save 8 GB of memory at Finchline's peak |

The bytes of summaries and checkpoints are unchanged.
