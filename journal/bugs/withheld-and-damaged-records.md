# Two damaged `cluster` files kept a restarted cluster down

**Found by** an independent tester (`two_damaged_records_block_restart`). It is a regression of [undone-restore.md](undone-restore.md).

**Symptom.** After a restart of three nodes, two of them with a damaged record, no leader was elected.

**Cause.** The third withheld its record until another voter answered. The others answered only once they had copied that record.

**Fix.** A node with a damaged record answers the restore check like an empty one. That check never creates a cluster.

**Test.** `TestRestartedClusterCopiesItsOnlyIntactRecord`.

**Cost.** None.
