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
are the same, and the new cluster must keep running.

## One moved founder, after a full restart or at format version 4

The developer of the first fix left both cases open.

**Cause.** `ColdStartTime` does not distinguish a restart from the start of a drill, and format version 4 lacks it.

**Fix.** Every node of a drill has a new address, whereas a restart keeps them. Each node's `location` file now has the time of its first join at its
address. If a node that answers the leader's discovery round has had its address since before the later cluster's creation, the first is no drill.
The instance ID was rejected as the sign, because a drill with a leftover seed need not fork.

**Tests.** `TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAfterAFullRestart` and `TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAtFormatVersion4`
failed without the fix. The latter now runs a cluster at that version instead of calling the predicate.
`TestUnforkedDrillWithOneFounderStopsNoLaterClusterAfterARestart` guards the drill. It showed an older bug in some runs: such a drill stopped the
later cluster if its founder's copy had not registered yet. An unforked cluster that may be a drill now stops only nodes among its first three seeds.

**Cost.** One field in the file and in the discovery response.

**Limit.** A cluster whose nodes have all moved since the creation is the same as a drill. So is one whose nodes were all upgraded since then,
because earlier releases do not store the time.
