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

## Open: `restart_before_declare_lost_marks_buckets`

**Symptom.** One of three nodes failed, the others were restarted for a backup, and the first was declared lost. The unsealed buckets got
`may_have_lost_spans`, although they had every span.

**Cause.** Restarted replicas need every voter for their [validation](../raft-rejoining.md), so the command forces each shard, which marks its unsealed buckets.

**Failed attempt.** The loss entry carried the highest progress that the metadata had counted for the shard. If a majority of the voters had a log, and
the survivor had reached that progress, it marked nothing. That [changed representatives without a mark](forced-shard-representatives.md), and was undone.

**Not fixed.** A safe rule needs proof that the survivors have every committed entry. Only the lost node could show that their disks are not slightly old,
because no other node records an entry before it is readable. `TestRestartBeforeDeclareLostMarksNoLaterBucket` is expected to fail.
So is `TestRestartBeforeDeclareLostMarksNoLaterBucketAtFormatVersion4`.

**Examined again** after the mark had been [extended](forced-shard-representatives.md#buckets-beyond-the-survivors-cursor). That fix bounds what a lost
entry can have changed, but does not show whether one exists. Two more rules were rejected without being built:

| Omit the mark if | It would be missing if |
|---|---|
| The metadata had marked the lost node down before the survivors stopped | Both survivors are rolled back, as in `TestForcedShardThatLacksCommittedRecordsMarksTheirBucket`. |
| Both survivors have recorded a clean stop | They are restored from a backup, which has that record, after clients have read later records. |
