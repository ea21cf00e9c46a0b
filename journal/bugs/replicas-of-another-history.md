# Shards mixed the replicas of two histories

**Symptom.** The three founders were rolled back without `flowdedup restore`, ran apart, and then met a running node that had joined later.
Shards stayed without a leader, so records that the founders had sealed meanwhile were unreadable.

**Cause.** Raft assumes that a term and an index identify an entry, and two histories reuse both. The later node's replicas had newer memberships, which the
founders adopted. By reading, such a leader can also replace a founder's log, or append to one that only seems to match. So this could lose records.

**Fix.** A shard ignores the messages and probes of a node that the metadata does not list. Shards start only after their node has joined, so that list is
never empty. A node that has just joined is ignored until the next heartbeat response, and Raft repeats its messages.

**Not covered.** A node that is a member of both histories, because it was down when the backup was made.

**Test.** `TestRolledBackFoundersRecoverFromMeetingARunningLaterNode` now also compares the records from before and after the meeting.
