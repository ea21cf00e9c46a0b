# A later metadata replica stopped a restored cluster

**Found by** the developer of [restore-later-node.md](restore-later-node.md), from reading.

**Symptom.** A node joined after the backup and received a metadata replica. When it started beside the restored cluster, the
restored nodes exited, and had adopted its record.

**Cause.** Its discovery calls announced a newer record with other voters, before it had checked that the cluster lists it.

**Fix.** A starting node first asks the founders and its metadata group, without announcing anything. It exits if all that have a
leader are behind its record and do not list it, and their state still advances 3 s later.

**Tests.** `TestLaterMetadataReplicasLeaveTheRestoredClusterIntact`, with one to three later replicas.

**Cost.** A start takes a second longer if one of those nodes is silent.

**Unchanged.** If the node starts before the restored ones have a leader, they cannot tell the restore from a rollback of their disks.
No record of the backup was lost in that order (`TestLaterMetadataReplicaThatStartsWithTheRestoredNodesLosesNoRecord`).
