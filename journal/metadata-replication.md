# How metadata reaches 1,000 nodes

## Problem
Every node needs the members, streams, placement and frontier. The leader may use half a core at 1,000
nodes, including the seconds in which they all join and open two streams each.

## Options
1. **Replicate commands, and let every node execute them.** Not built. Placement would have to be
   deterministic across map iteration orders and releases, and every node would pay for it: one control
   step at 1,000 members and 2,000 streams takes 13 to 15 ms (`BenchmarkControlStepWith1000Nodes`).
2. **The leader executes, and replicates the difference.** Chosen. The delta names its base version, so
   a deposed leader's proposal has no effect. The same encoding is the Raft command, the heartbeat
   payload and, from an empty base, the snapshot. One proposal is in flight, and operations batch behind it.

Heartbeats are long polls that the leader releases after each control step. A node therefore sees a new
frontier one network delay after its commit, with one heartbeat per epoch.

Ingest counters are replicated in the group but left out of the deltas: 1,000 changing records sent to
1,000 nodes would be the largest traffic of an idle cluster.

## Measurements
1,000 metadata and consensus services without the rest of the pipeline, over loopback TCP, all started
at once. The leader had its own process with `GOMAXPROCS=1`. One run each, on a 32-core machine with
other load that rose between the runs, so the byte counts are more reliable than the times.

| Variant | Sent by the leader while joining | Leader CPU, worst 5 s | Afterwards | All streams open |
|---|---|---|---|---|
| Operation responses also carry deltas | 1,027 MB | 59% | 8 to 10% | 4.2 s |
| Only heartbeats carry deltas | 789 MB | 42% | 8 to 10% | 5.3 s |
| The same, with S2 compression | 297 MB | 35% | 10 to 12% | 10.6 s |

I expected the duplicate deltas to be half of the bytes. They were a quarter: the bulk is one copy of the
state per node, 592 kB of CBOR with field names, or 131 kB compressed. In the first run all 1,000
cluster clocks were within 4 ms of each other.

## Not solved
A sealed stream carries one extent per unreleased epoch, and a change of its copies sends it again
whole. That is small for one failure. A cold start of 1,000 loaded nodes would send about 2,000 streams
of 660 extents to every node several times. This is calculated, not measured.
