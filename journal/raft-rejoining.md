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
- sets its *vote floor* to the highest last log position among the voters, and neither votes nor campaigns
  until its own log has reached it. Each acknowledged entry that committed is in another voter's log, unless
  every copy is lost.

The floor is lowered while there is no leader, because the voter that defined it may lose its disk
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
- **Voting before catching up.** A replica below its floor voted for a candidate at or above it. No unsafe history
  was found, but it departed from the rule. [Fixed since](#catching-up-without-a-leader).
- **A second group.** Confirmed. The desired nodes had to answer only if no other member had a log, so three
  rolled-back former members answered reads while the only current replica was down. They must now always
  answer (`TestRolledBackFormerMembersWaitForDesiredNodes`). `declare-lost` had the same defect, and
  continued from a rolled-back replica (`TestForceWaitsForReplicaThatOldMembershipOmits`).

## Catching up without a leader
In Raft only a leader sends entries. After a power loss of all, or with one intact disk, two of three replicas are
below their floor and no leader can be elected without one of them.

| Option | Outcome |
|---|---|
| Vote below the floor, for a candidate that has reached it | The first design. It breaks the rule, and it deadlocked in seed 1000929: the only log at the floor belonged to a learner, which held its own uncommitted promotion and could not campaign. |
| Withhold the vote and do nothing else | No leader in both cases above. Not built. |
| Leave proposed voters out of the floor | Ends that deadlock, but the promotion may have committed on a disk that was then rolled back. Not built. |
| A voter without a leader copies the most advanced voter's log | Chosen. It reuses the snapshot transfer and the library's append, and adds one peer method. |

A copy is safe for the reason that a vote is. Suppose that the recipient's acknowledgement helps to commit an entry in
term C. Its log then ends in term C or later, so a more advanced log is a longer prefix of the same leader's log, or a
prefix of a later leader's. Both hold the entry. The recipient acknowledges the copy to nobody. A copy can replace
uncommitted entries that a live leader believes to be matched, so the recipient first leaves the last term in which it
followed a leader.

One failed machine costs nothing more than before: the other two are at their floors. A replica that could vote for a
current candidate can now copy from it.

## A second metadata group
Shards take their desired nodes from the current metadata. The metadata group took them from the `cluster` files of the
seeds and of its stored members, and did not wait even for those. Two former members with disks from before a move,
and a third that was rolled back too or had missed the move, validated each other and formed a second group. It lasted,
because nodes that had a leader ignored newer records.

| Option | Outcome |
|---|---|
| Wait some seconds for the real leader's call | A timeout would decide safety. Not built. |
| Every restarted replica waits for every member | One restart beside one dead worker would cost a replica. Not built. |
| Without a majority that kept running, wait for every member that the replica's state lists as active | Chosen. A move needs a majority, so a running majority would know of it. A full restart now needs every active member or its `declare-lost`, as its streams already did. |

Members that were down or draining are asked but not awaited. Otherwise a machine that was replaced weeks ago would
block every full restart.

No protocol covers the remaining case. If every node that was active at time T returns with its disk of time T and
reaches no other node, each sees exactly what it would see after a power loss at T, from which the cluster must restart
by itself. That second group now ends on contact: a node exits when its leader commits a lower version than one that
another node has recorded under other voters.

## A failure during the founding
A founding replica looks like one whose disk was rolled back to before the founding, so it waited for every member. A node
that failed in a cluster's first second therefore blocked its groups until it returned. That happened in 22 of the 30
cases of `TestClusterStartsWithoutAFounderThatFailsDuringCreation`.

| Option | Outcome |
|---|---|
| Let a majority with founding logs start | Unsafe: one of the two may be rolled back, and the third may hold the only copy of an entry. `TestFounderThatIsRolledBackToTheFoundingWaitsForEveryMember` is that history. Not built. |
| Found the group again under a new ID after a timeout | It needs proof that the first group never committed, which is the same question. Not built. |
| Record the processes that were running when the founders were chosen | Chosen. Such a process is older than the group, so no earlier process can have voted for it, and plain Raft is safe. |

The founder still probes once and adopts what it learns. It loses the exemption if it finds a replica on its disk, or if a
forced reconfiguration has asked about the group. A founder that restarts while another is down waits like any replica.
