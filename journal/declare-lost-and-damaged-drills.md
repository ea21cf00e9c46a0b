# Three bugs of `declare-lost`, and a drill with the original's instance ID

**Found by** independent testers. Each test failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On a restarted node without a metadata replica, a `declare-lost` with a mistyped or running node ended the wait that protects a restore. | That node knows only the metadata group, so it accepted every other name. | It first asks its peers how their disks list each name. | `TestDeclareLostOfAnUnknownNodeDoesNotCancelTheRestoreCheck` |
| After a move without one voter, the first `declare-lost` on such a node failed with "no surviving node responds". | After the recovery, it forced the group again, with a state that still had the voters' old addresses. | The second pass only checks the names. A failure to force is ignored if a leader has meanwhile sent a newer state. | `TestDeclareLostSucceedsOnAMovedNodeWithoutAReplica` |
| Two nodes of a drill restarted with damaged `location` files while the third was down. They took the original's instance ID, and exited. | Only that file had the instance ID, and its default is the cluster ID. | A directory that has joined a fork keeps a second copy in `fork`. | `TestDrillWithDamagedLocationsKeepsItsInstanceID` |

`TestForkRestartsWithTwoDamagedLocations` now damages both files, so that it still covers the default.

**Costs.** On a restarted node without a replica, naming a node outside the metadata group takes up to 1 s longer. A fork syncs one more file at each join.

**Limit.** A node with damage in both files still needs a seed with an intact one.

## `restart_before_declare_lost_marks_buckets`

**Symptom.** One of three nodes failed, the others were restarted for a backup, and the first was declared lost. The unsealed buckets got
`may_have_lost_spans`, although they had every span.

**Cause.** Restarted replicas need every voter for their [validation](raft-rejoining.md), so the command forces each shard, which marks its unsealed buckets.

**Fix.** Omitting the mark whenever two replicas survive would hide a real loss if one of them has an old disk. The loss entry now carries the highest
progress that the metadata has counted for the shard, on which every release of logs rests. If a majority of the voters has a log, and the survivor has
reached that progress, it marks nothing. Any later work that it lacks is repeated from the logs.

**Tests.** `TestRestartBeforeDeclareLostMarksNoLaterBucket` was expected to fail. `TestForcedMajorityMarksBucketsOnlyIfItLacksCountedProgress` guards
the real losses. The script passes.

**Cost.** It needs format version 5, and one call to the metadata leader for each shard. If that call fails, the buckets are marked as before.
After a rollback that loses only uncounted work, the counts stay exact, but a representative can change without a mark.

**Open.** Below format version 5 the false mark remains, because replicas of every release must write identical rows.
`TestRestartBeforeDeclareLostMarksNoLaterBucketAtFormatVersion4` is expected to fail.
