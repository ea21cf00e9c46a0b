# Shards mixed the replicas of two histories

**Symptom.** The three founders were rolled back without `flowdedup restore`, ran apart, and then met a running node that had joined later.
Shards stayed without a leader, so records that the founders had sealed meanwhile were unreadable.

**Cause.** Raft assumes that a term and an index identify an entry, and two histories reuse both. The later node's replicas had newer memberships, which the
founders adopted. By reading, such a leader can also replace a founder's log, or append to one that only seems to match. So this could lose records.

A second route needed no race. If the node was down when the backup was made, both histories listed it. It exited as superseded, which cleared the record of its
last join, so its next start rejoined with those replicas. One of two runs then had a shard without a leader.

**Fix.** A shard ignores the messages and probes of a node that is neither a live member nor placed in that shard. Shards start only after their node has joined, so the
metadata is known. A node that has just joined is ignored until the next heartbeat response, and Raft repeats its messages. And a superseded node forgets its last join only
if other metadata replicas have superseded it. Otherwise it exits at every start until it is emptied.

**A third route** was a process that was marked down in the backup, and resumed afterwards. The old disks have its registration, and took it back: up to 11 of about 60
sealed records then disappeared. A node now stops if the same metadata replicas lack streams that it has written, as its running state or its stored copy shows.
The leader takes a member back only after it has accepted a state of the current term, so the shards never hear from it before that check.

**Tests.** `TestRolledBackFoundersRecoverFromMeetingARunningLaterNode`, which now also compares the records from before and after the meeting,
`TestRolledBackFoundersRecoverFromMeetingANodeThatWasDownInTheirBackup` and `TestRolledBackFoundersRecoverFromMeetingANodeThatWasPausedInTheirBackup`.
