# Regressions and gaps in the fixes for moves, restores and lost nodes

**Found by** an independent test of those fixes. A run of the package's tests showed the last row.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `resumed_node_resends_stored_spans` | A paused node that was declared lost counted 20 traces again, and marked intact buckets. | It took the removal or restart of its follower for the loss of its stream. | If the cluster descends from the node's last state, only a recorded loss makes it resend. A stream without requests marks nothing. | `TestResumedNodeResendsNothingAfterItsFollowerIsRemoved`, `TestResumedNodeMarksNothingAfterARollingRestart` |
| `moved_founders_never_rejoin` | Founders that moved during a partition never rejoined. | They forked although a quorum had only been cut off. | They wait while a majority of the voters is silent and not known to have moved. | `TestFoundersThatMoveDuringAPartitionRejoin` |
| `moved_cluster_with_empty_disk_hangs` | No node became ready. | The fork needed a record on every founder. | A minority of them may be empty. | `TestMovedClusterStartsWithOneEmptyFounder` |
| `restore_overwritten_by_undetected_node` | A node without a backup deleted up to 35 of 64 sealed records. | The check skipped listed members, and directories of earlier releases. | `location` lists the down processes that the node has replaced, and it exits if the cluster still lists one. It withholds its record until it has asked the seeds. Directories of earlier releases count as having joined. | The tests in `location_test.go` |
| Status panic | A status request divided by zero. | The leader's state was empty after the wait for reports. | The request fails with `ErrNotLeader`, and the caller retries. | `TestStatusRequestFailsOnceTheLeadersReplicaIsDeleted` |

**Failed attempt.** Listing every replaced process kept founders that were restored together from rejoining the running cluster.

**Costs.** Every join writes `location`. Moved founders whose quorum is lost and silent need new seeds before `declare-lost`.
A directory of an earlier release that stopped before its first registration must be emptied.

**Limits.** After a forced recovery, or if no other member remains, a resumed node still judges by its follower alone.

`restore_undone_by_replacement_node` was [fixed later](undone-restore.md).
