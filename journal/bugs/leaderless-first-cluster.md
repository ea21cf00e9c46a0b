# A second cluster outlived `declare-lost`

**Found by** an independent tester (`leaderless_cluster_ignores_second_cluster`).

**Symptom.** The three founders, which had the metadata replicas, were emptied during a partition. Their [second cluster](second-cluster.md) kept running
after it, and also after they were declared lost. The first cluster lacked its spans and marked no bucket.

**Cause.** Only a leader stops a second cluster, and only at members. `declare-lost` restored the leader and removed the members at once.

**Fix.** Between those steps, the command waits while a named node answers for a second cluster. The new leader marks the loss and stops the nodes,
which resend their spans. If one still answers after 15 s, the command is refused. An immediate refusal was rejected: the operator would stop
the founders, and their spans would be neither resent nor marked.

**Test.** `TestDeclareLostStopsASecondClusterWhoseFoundersHadTheMetadata` failed without the fix. The script passes, and a trace that a founder had
acknowledged before the command was readable afterwards.

**Cost.** `declare-lost` takes up to 1 s longer if a node is silent.

**No fix is possible before the command** (`TestClusterWithoutAMetadataReplicaStopsASecondCluster`). Suppose that an operator replaces a cluster by emptying its
founders, while its other nodes are cut off. The disks and messages are the same. Those nodes would stop the only cluster that can store spans, and could
neither mark nor accept what the founders resend.

**Limit.** Founders that are stopped or still cut off during the command are removed as before.
