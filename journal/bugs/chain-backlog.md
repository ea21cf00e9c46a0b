# A backlog of link chains never ended

**Found by** an independent test, `link_chains_delay_sealing`. It still failed after [the first fixes](slow-link-work.md), which was put down to a lack of CPU time.

**Symptom.** With chains of 9,000 at 900 traces/s, sealing kept up until the nodes were slowed down once. Then its delay grew by 1 s a second.

**Causes.** A backlog made each member more expensive, and so did a larger store.

| Cause | Fix |
|---|---|
| A traversal advances all its chains by one level at a time, and a level takes a round trip if any of its traces misses the cache. A prediction sampled links only around the level's first trace. After a backlog the chains are at different times, so nearly every level missed. | A prediction samples around every trace of the level, in up to 64 time ranges. It searches forward from all of them, also through cached traces. |
| A prediction could fill the cache, so the next miss evicted it. | The last prediction does not count towards the cache's limit. |
| Each level opened and closed two snapshots. Closing one locks the node's database and inspects its tables, which took a sixth of the link workers' CPU time at 0.3 GB of store and a quarter at 0.8 GB. | A traversal keeps one snapshot until its next commit, for at most 100 ms. |

Twelve groups in six chains of 9,000, which span 60 s, in the package's fixture with 10 ms for a call:

| Backlog | Calls before | Time before | Calls after | Time after |
|---|---|---|---|---|
| 5 s | 1,039 | 25 s | 1,132 | 38 s |
| 20 s | 43,402 | 290 s | 1,058 | 25 s |
| 60 s | 27,060 | 186 s | 1,107 | 28 s |

The later runs had half the memory budget, and so about twice the commits.

At a load average of 36 to 81 on 22 cores, the script passed with a delay of at most 10 s. Before the fixes, its delay reached 48 s and still grew at a load average of about 50.

**Failed attempt.** Reducing the time ranges to eight by closing their gaps filled the sample with the links of those gaps. The 60 s then took 13,219 calls.

**Tests.** `TestBacklogOfChainsTakesNoRoundTripForEachLevel` made 3,115 calls without the fix, and allows 750.
`TestLeaseSharesItsSnapshotUntilItIsReleasedOrExpires` covers the snapshots.

**Cost.** A prediction takes a call to every partition for each time range. A traversal can delay the deletion of expired files by 100 ms. No format changes.

**Still open.** The script's groups have 6.9 million members for 225,000 spans, all of which the promises require, and a node needs about 0.6 cores for them.
At a load average of 200 on 22 cores, each node got 0.4 to 0.45 cores, and the delay passed 120 s in 2 of 2 runs. A member then took 25 to 27 µs of each node's
CPU time, against 21 µs without a backlog. The members also take 146 bytes each, so the script's store of 1 GiB is nearly full at its end.
