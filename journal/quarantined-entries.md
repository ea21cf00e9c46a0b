# A group gave up entries that a quarantined store held

**Problem.** If a [merge](bugs/merged-quarantines.md) was impossible or failed, each damaged replica lowered its `restoreFloor` to the intact log,
and the group continued from that one. Two tests ended with 11 of 16 committed keys: one damaged and one emptied replica beside a lagging third,
and two replicas with damaged batch counters. A group with one damaged and two emptied replicas stayed down, and `status` did not name it.

**Cause.** Only the damaged replica waited, and only by its own state. The others validated as if its log had never existed, so a merge from one
quarantine would have raced with their election, and had been rejected for that reason.

**Rule.** Every restarted replica evaluates one predicate over a round of probes, `mayLackCommittedEntries`. While it holds, the replica is not
validated, does not lower its vote floor and copies no log. It holds if:

- a voter's quarantined log is ahead of every intact one, or
- a voter has a quarantine whose log has no readable end, and the voters with known ends are no quorum.

That removes the race, so the most advanced quarantined voter now merges without a quorum of quarantines, and always with the intact replica
as a source. `restoreFloor`, its field in the probe, the merge's quorum and its second attempt are deleted.

| Option | Why not |
|---|---|
| An unreadable end always blocks | A restart of the cluster with one damaged disk would need an operator, although the other two have every committed entry. |
| A readable log blocks only up to its commit index | A follower does not know which of its last entries are committed. With a rolled-back second replica, those would be lost. |
| Read the log of a store without batch counters | It would recover the second test without an operator, but adds a repair path for a case in which both copies are damaged beyond their parity. |
| Two emptied disks block too | No copy of the missing entries exists, so waiting recovers nothing. That was wrong for a missing mount, and [they now do](emptied-quorum.md). |

**Cost.** If all replicas restart, the damaged one is ahead and its merge fails, the group now waits although the entries may be uncommitted.
One failed machine needs no operator, because the two running replicas never validate again and elect a leader, whose log is then ahead.

**Tests.** `blockage_test.go`, and `TestRunbookGroupWithTwoDamagedReplicas` on processes.
