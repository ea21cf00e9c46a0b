# Reads failed while most file systems had no free byte

**Found by** an independent check, in which another program filled the disks. [full-disk.md](../full-disk.md) had accepted it.

**Symptom.** Every read failed with 503, although all data was intact and every node ran.

**Cause.** A replica ignored all messages after a write had taken 4 s, so that another leader replaces it. If most replicas did so, the
leader was deposed although no other could be elected. The metadata leader also stopped answering 15 s after its last commit.

**Fix.** Each response to a delivery reports how long the node's writes have been stalled. While no majority can write, the replicas keep
exchanging the heartbeats of their term. Those need no write and confirm the leader, so reads stay linearizable. A stalled member
still counts as inactive, and a stalled leader is replaced once a majority can write. The metadata leader serves its committed state
for as long as it leads. Leases still end, because only commits renew them.

**Tests.** `TestGroupServesReadsOnFullFileSystems` and `TestRecordsStayReadableOnFullFileSystems`. The other tests in
`stalled_quorum_test.go` fill the disks in turn, and free only the followers'.

**Cost.** About 17 bytes in each Raft delivery. A stalled leader can stay up to 2.4 s after its followers have regained space.

**Still open.** An election and an expiry must write. A vote that is not durable could elect two leaders in one term, and a deletion that
is not durable would return as a record without its traces. Reads therefore fail if a group then loses its leader, or if its other
disks fill within seconds after the leader's, during the election. The first version of the cluster test did that, with disks 0.5 s apart.
`TestGroupWithoutALeaderServesReadsOnFullFileSystems` shows it. [A reserve for elections](disks-that-fill-together.md) did not help.
