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
constant background share from requests, and that its transfers cost far more than the time slice that admits them. Nothing was
tried against it.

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
