# A drill stopped a later cluster, and a restarted founder marked every bucket

**Found by** an independent tester. Both are regressions of [second-cluster.md](second-cluster.md).

## `drill_of_earlier_cluster_stops_production`

**Symptom.** A backup that lacked a down member was restored on other machines, after a new cluster had been created on the original
ones. The new cluster's node at that member's address sent its logs to the drill and exited with status 3.

**Cause.** The drill's leader took an address from its backup for its own, and the later cluster for a second one.

**Fix.** A forked instance stops only nodes among its first three seeds. No instance stops a node if one of the later cluster's metadata
replicas has the ID of a live member at another address, which covers a drill with a leftover seed.

**Test.** `TestDrillOfAnEarlierClusterStopsNoNodeOfALaterOne`.

**Cost.** A real second cluster goes unnoticed if the first has forked and its leader has other seeds than the founders, or if the first
has replaced one of the founders under the same ID at another address. Both look like a drill.
They were [fixed later](unnoticed-second-clusters.md).

## `restarted_second_founder_marks_all_buckets`

**Symptom.** A stopped founder that was restarted alone neither resent its spans nor exited. The first cluster marked every new bucket
`may_have_lost_spans`.

**Cause.** The founder waited for its peers in `checkRestoredSeeds`, which ignored the request to stop. With each request, the leader
marked all time since the second cluster's creation.

**Fix.** That wait ends on the request. The leader marks the time since the creation once, and afterwards only the time since the
responding process registered. The node marks the spans of its earlier processes when it resends them. Storing the request in the
directory was rejected, because the operator may stop the older cluster to keep the later one.

**Test.** `TestRestartedFoundersOfASecondClusterExitWithoutExtendingTheLoss`.

**Cost.** One more field in the discovery response.
