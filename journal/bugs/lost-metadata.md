# Restarted survivors could not recover destroyed metadata

**Found by** an independent test of the operator's tools.

**Symptom.** Six nodes lost power, and the three with the metadata replicas did not return. The others rejected `declare-lost`, so their intact
records were unreadable for good.

**Cause.** Nodes outside the metadata group had its state only in memory.

**Fix.** They store a copy in the file `state`. It is read after `declare-lost` has forced a group without any replica, or with [old ones](old-metadata-replicas.md), and only if no running member
has a version that is as new. The copy is older than what the cluster has acted on, so each use of an old value had to be ruled out:

| Risk | Why it does not occur |
|---|---|
| An earlier, shorter `retention` expires records, or an earlier identity returns. | The file `cluster` is stored within a second of each change, and the newest one overrides those fields. |
| An old time makes buckets expire. | The time since the copy is a gap, which ages no bucket. |
| A survivor that was down for long supplies its old copy. | Every member that the copy lists as up must answer or be named, and the newest copy wins. |
| A shard is founded again, or restarted empty although it has moved. | No copy precedes the placement of the shards. A move is stored within a fifth of the interval, and former replicas name their successors. |
| Old cursors repeat reports. | Shards ignore reports before their own cursors. |
| New arrivals precede those cursors, if cluster time was ahead of the wall clocks. | The leader waits until cluster time is two intervals past the copy. |
| Later streams or losses are forgotten. | The time from the copy's cursor until the recovery is marked as lost. |

The first version failed in two of the new tests: the forced leader knew only the lost nodes, and did not ask itself or the node that had the command.

**Tests.** The script `lost_metadata_after_restart_is_unrecoverable` and `TestRestartedSurvivorsContinueFromTheirCopyOfTheMetadata` failed without the fix.
The other tests of `state_copy_test.go` cover the retention, a stale survivor, a running member and damage. Nine real nodes were also killed under load, once with
current copies and once with copies that were 50 s old, at a `lookback` of 10 s. All 2,358 and 6,309 stored records remained, and none was repeated.
The 56 and 54 acknowledged traces that were missing were in marked buckets.

**Cost.** One synced write of the state every 5 s on each node outside the group, or every 250 ms per member. It was not measured at scale. The recovery
waits until two such intervals have passed since the copy. Its marks can cover buckets that have lost nothing.

**Limits.** A drain or service limit that only later versions had is forgotten (`TestStaleCopyKeepsALaterDrain`,
`TestStaleCopyKeepsALaterServiceLimit`). The wait assumes that one survivor could write its copy until the failure.
Before format version 5 there is no copy (`TestRestartedSurvivorsRecoverDestroyedMetadataAtFormatVersion4`): a node that is rolled back to an earlier
release would keep its file while its shards advance.
