# Metadata replicas with old disks lost records without a mark

**Found by** an independent test of the [copy of the metadata](lost-metadata.md).

**Symptom.** Six nodes lost power, and the three metadata replicas returned with disks from a backup. Nearly half of the 200 records of a later sealed bucket
were gone, `may_have_lost_spans` was false, and `status` reported no problem.

**Cause.** The first leader noticed a rollback only through a running member or a newer file `cluster`, which changes only with the configuration.
It ignored the newer copies on the other nodes.

**Fix.** The replicas already wait for a discovery message from every live member. Requests now carry `CopyVersion`, as responses did. If one exceeds the
leader's version, the leader continues from the newest copy, as after `declare-lost`. A copy has only committed versions, so this never happens after a
plain restart or a restore of all nodes, and those make no further call.

**Tests.** `TestReplicasWithOldDisksContinueFromANewerCopy` failed without the fix. `TestRestartOrRestoreOfAllNodesUsesNoCopy` checks that the other cases mark nothing.

**Cost.** One optional field in a discovery request. After such a rollback, the leader waits until the copy is two intervals old, and marks the buckets
from the copy's first unsealed one until then.

**Limits.** Before format version 5 there is no copy, for the reason in [lost-metadata.md](lost-metadata.md), so the bug remains
(`TestReplicasWithOldDisksMarkTheRollbackAtFormatVersion4`). Disks that are newer than every copy are not recognized as old. If every node with a newer copy fails
between its discovery message and the leader's call, the leader continues from its own version.

## Regression: the recovery erased its own mark

An independent tester changed `retention` a second before the failure. The newer `cluster` record then replaced the loss ranges, including the one that the recovery had just added.
Its ranges are now added instead. `TestStaleCopyWithANewerRecordKeepsItsLossRange` failed without that.
