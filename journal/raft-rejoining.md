# Rejoining a Raft group with an old or empty disk

## Problem
Raft assumes that a replica remembers its votes and acknowledgements. Here a node may restart with a
rolled-back disk that has the same store ID, and locally that is indistinguishable from an intact disk
that is merely behind. Such a replica can vote twice, form a quorum with a lagging replica and drop a
committed claim, or panic in `commitTo` on its first heartbeat.

## Options
1. **Replace every restarted replica under a new ID.** Each restart then costs a snapshot of many GB,
   and after a restart of all three nodes no quorum exists to commit the replacement. Not built.
2. **Validate against the other members, and replace only a rolled-back replica** (the starting design).
   Two counterexamples. After a restart of all three, no leader remembers what each replica had
   acknowledged, so a rollback cannot be detected. With two of three disks empty, no quorum can commit
   the replacement, although the specification requires the nodes to rejoin by themselves.
3. **Without a leader, continue from the longest log alone.** Every full restart would copy the whole
   state and run on one copy meanwhile. Kept only for `declare-lost`.
4. **Adopt an upper bound of the forgotten promises.** Chosen, together with option 2 where a leader
   has proof of the rollback.

## Protocol
A started replica probes every member of the newest committed membership that any response names, and
of any proposed successor. It then:
- adopts the highest term and does not vote in it. Each earlier vote went to a candidate whose term is
  at least that of the vote.
- sets its *vote floor* to the highest last log position among the voters, and supports no candidate
  below it, itself included. Each acknowledged entry that committed is in another voter's log, unless
  every copy is lost. So the replica votes exactly as if it had already copied the most advanced log.
  It cannot wait for the copy itself, since only a leader sends entries. It never leads or answers
  before it has caught up.

The floor is recomputed while there is no leader, because the voter that defined it may lose its disk
too. A learner needs only a leader that a quorum confirms; otherwise a dead member could never be replaced.

Four details came from reading the library and from counterexamples:
- Messages of the previous process can wait in a socket buffer until after the probe. Incarnations are
  random and have no order, so the receiver changes a fencing token that only a running sender can learn.
- A leader's match index never decreases. A follower that lost entries acknowledged in the current term
  is therefore replaced under a new ID, which avoids an election.
- A heartbeat queued for the old process can reach the new one. Its commit index is used only if the
  log ends in the leader's term.
- A learner can hold entries that all voters lost. A leader promotes only learners that it added.

## Cost
A restart while another member is down makes the group wait. That is necessary: the missing member may
hold the only copy of a committed entry.

## Evidence
- `TestFirstWriteWinsUnderFaults` passed 368 seeds of 60 faults each on its first run.
- With the vote floor disabled, 2 of its 8 default seeds and two scripted tests fail. With one missing
  probe response tolerated, three scripted tests fail but none of the 8 seeds. With the heartbeat check
  disabled nothing failed, so that check has a unit test. No test isolates the fencing token.
- In 200 runs in virtual time, failover after a power loss took 1.0 to 2.0 s (median 1.6 s), and a
  wiped follower with a small state was a voter again after at most 1.2 s.

## Independent check
- **Voting before catching up.** A replica below its floor does vote, which departs from the rule that it
  "catches up before it votes". No unsafe history was found: the floor is at least the last position of a
  voter that holds each committed entry, so Raft's election restriction applies unchanged. Withholding the
  vote would leave a group with one intact disk, or with one longest log after a power loss of all,
  without a leader. Copying the log outside Raft first would follow the rule literally; it is not built.
- **A second group.** Confirmed. The desired nodes had to answer only if no other member had a log, so three
  rolled-back former members answered reads while the only current replica was down. They must now always
  answer (`TestRolledBackFormerMembersWaitForDesiredNodes`). `declare-lost` had the same defect, and
  continued from a rolled-back replica (`TestForceWaitsForReplicaThatOldMembershipOmits`).

## Known limit
Shards take their desired nodes from the current metadata. The metadata group takes them from the newest
`cluster` file among its stored members and the seeds that answer. If all three of its former members return
with disks from before it moved, and no reachable seed has a newer file, they form a second group.
