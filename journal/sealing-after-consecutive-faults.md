# Sealing after consecutive faults

**Found by** an independent test, as a lead. Sealing trailed the end of the link wait by 47 to 83 s, although the bucket's representatives were stored.
The suspected cause was the backlog of incomplete shapes.

**Method.** Four histories of that test were run with a build that logged each shard's queue heads every 2 s. The third also logged each slow call.
The load average was up to 200, on 22 cores.

| Nodes | Faults | Longest time from a bucket's end to its sealing |
|---|---|---|
| 4 | 17, with waits for recovery | 55 s |
| 4 | 39 in 300 s, each within a second of the previous one's end | 101 s |
| 4 | 29 in 260 s, likewise | 112 s |
| 7 to 9 | 36, overlapping, with no quorum for most of 2 minutes | 151 s, which was 8 s after the last fault |

**Cause.** A waiting link is decided only when the link cursor is 45 s past its bucket. So the bucket is delayed by faults that begin
long after its own representatives were stored. Each fault blocks every lookup for 3 to 15 s, until its node's partitions have new owners.
Claims need two or three calls in sequence, and a step of the link cursor needs several for each level of links. If faults follow each other within
seconds, only claims complete between them. The link cursor lagged by up to 48 s.

Incomplete shapes are no cause. The cursor waits one interval for them at most. In the long delays it waited for link tasks or complete flows.

**Result.** No deadline was missed unless faults overlapped, so nothing was changed, and there is no cost or test.
