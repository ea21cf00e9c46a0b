# Raft storage and scheduling

## Problem
A node runs 17 or more groups. About 120 MB of traces per bucket and 1 MB/s of reports pass through
them on three replicas, and a slow fsync must not cause an election.

## Scheduling
A goroutine per group with synchronous `Ready` handling is simpler, but it sends no heartbeat during an
fsync. It was not built. One event loop with `AsyncStorageWrites` keeps heartbeats independent of disk
writes, and gives one message batch per peer and one fsync for all groups. 16 idle groups used 1.2% of
a core per node (`BenchmarkIdleGroups`, one run, with the CPU profiler on). The loop still reads evicted
log entries from disk, 1 or 2 MiB at a time, when a replica catches up.

Snapshots go to a second key range instead of ingested tables. That writes each byte to the write-ahead
log too, but installation is one ordinary batch and needs no temporary files.

## Pebble options
`BenchmarkPropose/262144`, 80 iterations (335 MB under random keys), `GOMAXPROCS=4`, on a shared and
loaded AMD EPYC machine, variants run alternately. CPU nanoseconds per proposed byte, for all three
replicas together. `experiments/raft-pebble-options.patch` has the variants.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Base: value separation, Snappy, 8 MiB memtable | 47 | 56 | 49 |
| No value separation | 66 | 76 | 73 |
| No compression | 43 | 61 | 54 |
| 32 MiB memtable, 256 MiB cache | 45 | 47 | 41 |
| **`DBCompressionFastest`** (chosen) | 35 | 51 | 47 |

Disabling compression was expected to save CPU and did not: system calls are about half of the profile,
and they grow with the bytes written. The larger memtable saves about 12% but would exceed the memory
budget of an idle node. At 1.2 MB/s the chosen variant costs about 5% of one core for the whole cluster.
Once the registry compressed its own traces, [store-speed.md](store-speed.md) turned this compression off and let the
memtable grow with the memory budget.

Commands of 4 KiB, proposed one at a time per group, cost 168 ns per byte (one run, profiler on), or
0.7 ms each. Callers should therefore combine small writes into one command.

## A replica that resumes after a long pause
One of eight clusters in a run of 200 random faults stopped committing for over 2 minutes (seed 14691 at 65db3e0, 24 nodes
on two saturated cores). A node had been paused for 4.5 minutes while the test copied its directory. A profile that I had
taken for another reason showed both other nodes inside one delivery, reading log entries. The resumed node had answered every
heartbeat in its socket buffers, and Raft sends a probed follower up to 1 MiB for each response. The event loop is shared,
so the metadata group stopped too. The simulation cannot find this, because CPU time costs no virtual time.

The leader now passes on one heartbeat response a tick from a member that is behind. With three nodes on one core, 3,000
spans/s and a pause of 120 s, in one run each:

| In the 20 or more seconds after the pause | Before | After |
|---|---|---|
| Peak RSS of the other two nodes, from 181 MB | 4,299 and 4,470 MB | 183 and 187 MB |
| `/api/v1/stats` answered within 1 s | 0 of 20 | 20 of 20, with a lag under 2 s |

## Disk errors
Pebble panics when a write to its write-ahead log fails. Recovering that panic looked sufficient and
passed a scripted test, but the simulation found that a failure during log rotation unwinds through an
unlock of an unlocked mutex, which Go cannot recover. Blocking the failed operation for ever would leak
the database. `diskGuard` instead records the error in the store and reports success to Pebble.

Pebble 2.1.7 also panics on a blob file with a corrupt footer ("unknown metadata type"), which would
repeat at every start. `diskGuard` checks the footer when Pebble opens the file.

## Silent loss inside the store
The first version assumed that Pebble either reports corruption or recovers a prefix of the writes,
which validation treats as a rollback. The simulation disproved it with missing traces: after a bit flip
in the MANIFEST, Pebble dropped the flushed tables and replayed the newer write-ahead log. The replica had
a current log and an incomplete state, and became leader. Each batch now increments a merged counter and
stores its sequence number (`continuity.go`), and a read-only open compares the two at every start.
