# Losses without `may_have_lost_spans`

A review of the promises found that losses were marked only "where the cluster can tell". A developer then restored old
directories on real processes, while one metadata replica kept running.

| Rolled back | Result before the fix |
|---|---|
| All three replicas of a shard | 18 of 100 records were lost, all in marked buckets. Reports say what the shard had acknowledged. |
| Both holders of an open stream with new flows | 20 of 75 records were lost. The bucket was marked only because the surviving assembler's claims could not be fetched. |
| The same with repeats of a stored flow | **65 of 75 traces were counted, without a mark.** |
| Both holders of checkpoints, with a lookback of 60 s | **In one of two runs, 8 late spans opened windows without a mark.** |

**Cause.** Restarted holders seal an open stream with what their disks have. An old disk has the original store ID, so
it looks like one after a power loss. That also explains the last row: a lost checkpoint is no loss if all summaries remain
for a replay, but the same two disks had lost some unnoticed.

**Fix.** Each heartbeat has the last committed extent of the node's open streams. The leader commits those beside the counters,
and records a loss if a seal ends earlier. Rerun, the third case marks its buckets, and `status` names the loss.

**Test.** `test.TestRollbackOfBothHoldersOfAnOpenStreamIsMarked`, which also checks that a power loss marks nothing.

**Cost.** About 15 bytes for each active stream in a heartbeat and in a metadata entry. Nothing more is sent to other nodes. The
mark covers the stream's whole unreleased lifetime. Before format version 5, only the current leader has the extents.

## What cannot be fixed

- If both holders are rolled back before a heartbeat has reported a request, the remaining disks are identical to those of a
  power loss without that request. To tell them apart, each acknowledgement would need a third disk, whose rollback poses the same
  problem. Marking both cases would withdraw the exact counts after every power loss. `test.TestRollbackBeforeTheNextHeartbeatIsMarked`
  shows this. The same holds for any request if the metadata is rolled back too, as in a restore.
- Whether a span is late depends on earlier spans of its trace. Once both checkpoints and the summaries are gone, no
  disk names that trace. A span may then open a window, in a marked bucket.
