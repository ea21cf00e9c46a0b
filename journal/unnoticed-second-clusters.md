# Two kinds of second cluster went unnoticed

**Found by** the developer of [second-cluster-regressions.md](second-cluster-regressions.md), as the cost of that fix.

**Symptom.** Emptied founders kept running as a second cluster after a partition, and the first cluster marked none of their spans.

| Case | Cause | Fix |
|---|---|---|
| The first cluster has forked, and its leader has other seeds than the founders. | A fork did not know which addresses of down members were its own, and which came from the backup. | The leader stores its instance ID in `Member.ForkID` after a heartbeat. A drill has another ID than any entry of its backup. |
| A founder was replaced or moved under the same ID. | One ID that ran in both clusters counted as the sign of a drill. | A drill starts from disks. If `ColdStartTime` precedes the later cluster's creation, a minority of such IDs is ignored, and those nodes are stopped too. |

A flag for members that had replaced another directory was built first, and removed. It missed a founder that had moved with its directory,
and it would have stopped a new cluster on machines that the first had left by replacements.

**Tests.** `TestForkWhoseLeaderHasOtherSeedsMarksASecondCluster` and `TestSecondClusterWithTheIDOfAReplacedFounderIsMarked`, which were expected
to fail. `TestDrillOfAForkStopsNoNodeOfALaterCluster` and `TestDrillWithOneFounderAndALeftoverSeedStopsNoLaterCluster` guard the drills.

**Costs.** Both fixes need format version 5. After a fork, each member's entry changes once more. A cluster that has moved one founder and still lists
the other two as down now stops a new cluster with the same IDs on their three machines.

**No fix is possible if two founders run elsewhere** (`TestSecondClusterWithTheIDsOfTwoMovedFoundersIsMarked`). Suppose that an operator moves a cluster
to other machines, leaves one down founder behind, and creates a new cluster with the same IDs on the old machines. The disks, arguments and messages
are the same, and the new cluster must keep running. With one such founder and a later restart of the first cluster, the same holds for
a drill that has a leftover seed.
`TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAfterAFullRestart` shows that case. Format version 4 has no `ColdStartTime`, so its leader cannot rule
out such a restart (`TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAtFormatVersion4`). Both are expected to fail.
