# Reads fail when most file systems fill within seconds (open)

**Found by** an independent tester (`full_disks_depose_running_leaders`), as a gap in [reads-on-full-file-systems.md](reads-on-full-file-systems.md).

**Symptom.** Another program filled two of three file systems at once. In some runs, 1 to 5 of 17 groups then had no leader, and reads failed
with 503 until space was freed. Before that fix, all 17 lost their leaders.

**Cause.** In virtual time, this sequence shows it. The leader stalls first, and its followers commit an entry that it cannot write. It
transfers leadership because its disk is behind the quorum. That ends its term, but by then a follower is full too, so no majority can write a vote.

**Failed attempt.** A transfer required a majority whose write delay was below one tick. The leader then stayed, but the test's read still failed: it waits
for the commit index, and a leader cannot apply an entry that it has not written. On real nodes, reads failed in 2 of 12 attempts with the
change, although every group had a leader, and in 0 of 12 without it. The change was dropped.

**Failed attempt: a reserve.** Each node kept 32 files, together 1/512 of its disk budget. A write that lacked space deleted one and was
repeated at once, but only within 5 s of a moment at which a group had no leader, or a leader that could not apply its commits.
On three real nodes with full disks of 300 MB, the metadata leader was then paused. Reads failed in 3 of 3 runs while the other program kept
writing, and in 2 of 2 after it had stopped. Each time the running nodes used up the reserve, and at most 11 of 17 groups had a leader, as without it.
A deleted file frees space for every writer, and all groups share one ordered queue of writes. The change was dropped. A larger reserve
was not measured. Space that is allocated only for votes would not suffice, because a new leader must also commit an entry before it serves reads.

**Test.** `TestGroupServesReadsWhenAFollowerFillsJustAfterTheLeader` is expected to fail.

**Cost.** None, as nothing has changed.
