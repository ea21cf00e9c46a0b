# Six open bugs that had no test

**Found by** reviews of the documents, and by the developers of related fixes. Each now reproduces. No fix was built then.
[second-history.md](second-history.md) has the later fix for nodes that restart, and [second-cluster.md](second-cluster.md) that for emptied founders.

| Bug | Result | Obstacle | Test |
|---|---|---|---|
| Torn flows are unmarked at format version 3. | The metadata drops a reported refusal. | Nodes of the first release neither report refusals nor show marks, and their replicas drop the periods. | `TestRefusalAtFormatVersion3MarksItsTraces` |
| A node outside the cluster's history restarts before it meets the cluster. | The bucket of its spans is not marked. | The new process cannot tell which logs the cluster has finished. The metadata would need the time of each removal, and restored founders the point where the histories part. | `TestLostNodesThatRestartHaveTheirSpansMarked` |
| Emptied founders are also cut off. | They run as a second cluster, also after the partition ends. | Their disks and all answers equal those of a first start. Only a separate command that creates a cluster could tell them apart. | `TestEmptiedFoundersThatAreCutOffRejoinTheRunningCluster` |
| A trace always times out at the export backend. | The 60 later traces are delivered, and again after a change of the leader. | A timeout must not skip a trace. The shard would have to store deferred traces apart from its cursor. [Fixed later](export-ranges.md). | `TestTraceThatTimesOutMakesNoNewLeaderRepeatLaterOnes` |
| A replay bypasses the relays. | The read plan at 1,000 nodes has no relay. The collapse itself was not run. | Relays share the reads of one frontier step, and replays start at different epochs. | `TestReplayInALargeClusterUsesRelays` |
| One cut-off node of five, at 70% load, affects the others. | Their slowest request took 1.4 to 1.9 s in three seeds. None failed, also at 77%. | The clients resend 10 s of requests [at once](../checkpoints.md#the-floor). When each request timed out alone, the slowest took 0.3 s. | `TestPartitionUnderHighLoadDelaysNoHealthyNode` |
