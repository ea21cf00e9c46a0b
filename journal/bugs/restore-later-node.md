# A later node overwrote a restored cluster, and the order of seeds blocked a restore

**Found by** an independent test of the operator's procedures.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that had joined after the backup started with its directory, and up to 22 of 64 sealed records vanished. | It registered as a new node. Its replicas had higher membership versions, from the discarded history, and replaced the current ones. | `location` records that the directory has joined. If the leader does not list its node, it exits before it starts its shards. | `TestNodeThatJoinedAfterTheBackupDoesNotJoinTheRestoredCluster` |
| Copies at new addresses never became ready if one listed itself as the first seed. | Its first three seeds gave another instance ID, and a founder followed no other new fork. | Founders take the most common ID among their seeds, and then the lowest. | `TestRestoreSucceedsWithAnyOrderOfSeeds` |

**Cost.** The operator must empty that node's directory. Doing so automatically would destroy the newer data after a mistaken restore.

**Not covered.** [identity-regressions.md](identity-regressions.md) covers the directories of earlier releases. [later-metadata-replica.md](later-metadata-replica.md) covers a replica of the metadata group.
