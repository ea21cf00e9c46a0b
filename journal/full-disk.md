# A full disk

## Problem
Only admission checked the disk budget. Storing follows a window later and writes three copies where the log has two, and
it could amplify further. It filled the file system, Pebble's write failed, every node exited, and the restart failed on
the same write.

## Constraints
- Streams are released only after storing, so storing must outlast the stream writers.
- Expiry is a Raft command, and reads need a leader that has committed in its term. Raft must outlast storing.
- One full disk is one failed machine, which may delay nothing.

So the reserve has four levels: requests stop with all of it left, copies of streams at a half, storing at a third, and a
replica's replication at a sixth.

## How a leader learns of its followers' space
| Option | Result |
|---|---|
| A flag in the metadata | Not built. A sample, a heartbeat and a broadcast take about 2 s, in which storing writes more than a small disk's reserve. |
| Followers drop entries when full | Not built. Two full followers leave uncommitted entries in the log, and the expiry behind them never commits. |
| The free bytes in each response to a Raft delivery | Chosen. It needs no call of its own, is at most a heartbeat old, and an older release ignores the field. |

A node measures its disk again after writes of a sixteenth of the free space. Commands of up to 1 KiB pass unchecked, or a
cursor with nothing to store could not advance, and no stream would be released.

A leader sends a replica at the last level only heartbeats, but only while the other replicas are a majority with space.
Otherwise a file system that three nodes share would stop reads too.

## What failed
| Attempt | Result |
|---|---|
| Reserves only in proportion to the disk | On simulated disks of 48 MiB, three leaders each admitted a command of 1 MiB into a reserve of 3 MiB, and the disks filled. A file system now has a fixed margin of 16 MiB. |
| Counting only what is on disk | Three nodes with budgets of 2 GiB on one tmpfs of 1 GiB filled it to the last byte. Each had up to six memtables to flush, which no measurement showed. With four times the unflushed bytes counted, the same load stopped with 52 MiB free. |
| A replica at the last level ignores every node that is above it | With two such replicas, the one whose budget had just been raised never caught up, because its leader ignored its responses. A rolling restart that raised the budgets stopped after one node. |
| Checking only the storing of traces | One of three runs on that tmpfs left 5 MiB free, with 255,000 claims reported but not stored. Reports now wait too, and the next run left 57 MiB. No partition is moved meanwhile. |

## Getting the space back
A range deletion frees nothing until it is flushed and compacted, and Pebble compacts in proportion to the writes, of
which a full store has almost none. A full store therefore compacts its tables in slices after each range deletion, for at
most a fifth of the time. Blob files, which have most of the bytes, are deleted without being rewritten. On a tmpfs of
1 GiB, usage fell from 813 to 39 MiB within 20 s of lowering the retention.

## Another program takes the last byte
Writes of Raft and of the metadata wait for space, so the node behaves as if its disk hung, which the cluster already
handles. Compactions fail instead and are repeated after 10 s, since a waiting one would keep its partial output. A ballast
file was not built: the other program would take its space too. If this happens on a majority of the machines, reads fail
with 503 until space is freed.

That is intended. Two such disks are two failed machines, for which only right answers are promised. A replica that cannot write
may lack committed records, and cannot be elected. Answering from it could hide a record that was readable, or shorten a bucket.
A cluster's own data never leads there, because storing stops with a third of the reserve left.
