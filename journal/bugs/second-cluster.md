# A second cluster ran unnoticed next to the first

**Found by** the developer of `creation-delay`.

**Symptom.** All three founders were emptied and started while cut off from the other members. They created a cluster, and kept
acknowledging spans after the partition had ended. The first cluster lacked those spans and marked no bucket.

**Cause.** Each cluster rejects the other's calls, and nothing acted on that.

**Fix.** The first cluster's leader already calls members that are down. If one answers under its ID and address for a later cluster
whose founders are all members, the leader marks the time since that cluster's creation as lost, and then stops the node. The node resends
its logs and exits with status 3. Its records stay in its directory. Emptying it automatically was rejected, because the operator may have
meant to replace the first cluster.

**Tests.** `TestEmptiedFoundersThatAreCutOffRejoinTheRunningCluster`, which was expected to fail, and `TestFoundersOfASecondClusterResendTheirSpans`.

**Costs.** If founders are emptied on purpose, and a quorum of their former cluster is started later, it stops them until the operator
stops it. The second cluster's records are not merged, so spans whose logs it has released are only marked.

**Limits.** Founders that the first cluster has removed are not called, and remain a separate cluster. So do further nodes that have
joined only the second cluster, if they hold its metadata quorum.

**No fix is possible for the creation.** Take a first start of three nodes, and this case. In both, the arguments are equal, the disks
are empty, and the only messages are those of the other two founders. The nodes must create a cluster in the first case after a finite
time, and a partition can outlast it, so they do in the second too. Only different input can separate the cases, and a node is promised
to need the same arguments at every start. `TestEmptiedFoundersThatAreCutOffCreateNoCluster` is expected to fail.
