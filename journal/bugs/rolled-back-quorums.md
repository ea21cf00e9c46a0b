# Writes of a rolled-back quorum were lost without a mark

**Found by** model testers, who had left these cases as limits of several faults, and by a test of 16 combinations of them.

## Fixed: another node knew

| Case | Cause | Fix |
|---|---|---|
| One metadata voter is cut off and keeps running. The other two restart with old disks, or one with an empty one. If the first then led, a confirmed `retention` and the streams since were gone without a mark, although three other members had them. | Only a leader that had restarted compared its version with the others'. | Every new leader compares, unless half of the voters still run their registered processes. It continues from the newest version. |
| All voters have old disks. The members with newer copies fail during the recovery, or only their `cluster` files are readable. | The leader knew of a newer version, could not fetch it, and continued from its own. | It marks the time since its cursor. |
| The emptied voter receives a snapshot and leads. Repeated runs of the test found this after the first fix. | It looked for copies only on the peers that it had discovered. | It also asks the members that its state lists. |

**Tests.** `TestOtherMembersKeepTheWritesOfARolledBackQuorum`, of whose 16 cases 6 failed, and both `TestRollbackIsMarkedIf...` tests, which failed.

**Cost.** A new metadata leader waits for one ping of a running voter. After a restart of most voters it asks every active member for its record, which takes 1 s if one has failed.

## Open: no surviving disk knew

Three nodes A, B and C. C stops, A and B commit a write, B is rolled back to C's stop, and A is emptied. The disks are then equal to those of a power loss at C's stop after which A's disk was replaced.
That cluster must continue by itself, and has lost nothing. No rule can tell the two apart.

| Attempt | Outcome |
|---|---|
| Wait for `declare-lost` if one voter is emptied and no other has kept running | Built, as one more condition in `mayLackCommittedEntries`. The write is no longer lost silently, but `TestMovedClusterStartsWithOneEmptyFounder` and `TestEmptiedFoundersDoNotCreateSecondCluster` fail: one empty disk after a restart needs an operator. So would one bad sector in `node.json`. Undone. |
| Mark the outage in that case | Not built. It marks every such restart, restores no setting, and does not cover two old disks, which leave no sign at all. |
| Confirm a setting or an erasure only once every member has it | Not built. One failed node would block those commands, and all promises must hold with one. A command already waits for every reachable member, so it is lost only with all of their disks. |

The same holds if all voters' disks are newer than every copy and all other members have restarted. `TestWriteIsKeptOrMarkedIfNoSurvivingDiskKnowsOfIt` is expected to fail.

## Open: a second history

Former founders that are rolled back together and cut off have the disks and the messages of a cluster after a power loss, so they must acknowledge spans. When they meet the cluster, the spans are marked,
and resent if their logs remain. Resending older ones needs retained logs, which [were built and removed](../explicit-init-and-restore.md): every power loss then cost a quarter of the spare disk for a day, and the limit only moved.
Resending the stored representatives instead would give wrong counts. Nothing new was tried. The directories keep the records.

If the other nodes are stopped meanwhile, the second history gets the higher version, and they are the ones that exit. Nothing on the disks says which history the operator meant.
`TestSpansOfRolledBackFoundersReachTheClusterAfterALongPartition` is expected to fail.
