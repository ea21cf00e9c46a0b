# A hub delays the earlier buckets of a backlog

**Found by** a developer, with simulation seed 52009738 on 2c24cde. Three buckets were not sealed 121 to 127 s after their end.

**Cause.** The seed has a hub, up to 15 ms of latency and small limits, with which a lookup admits 8 links. Its 40 s of load take 157 s of link work, in about
5,000 sequential lookups and commits. Once behind, the link cursor advances over nine buckets in one step, and the oldest waits for the traversal of them all.
With the product's limits, the same seed seals every bucket within 16 s.

**Failed attempts.** Shorter steps made sealing later, because each step traverses the hub again for the groups that reach it.

| Longest step | Result |
|---|---|
| Unlimited | All buckets of the load were sealed at 186 s. |
| Three buckets | They were sealed at 309 s. |
| One bucket | At 155 s, the cursor had reached 27 s of the load, and sealing 12 s. |

A fix needs fewer round trips, or concurrent traversals in one shard.

**Test.** `TestHubDelaysNoEarlierBucketOfItsBacklog` is an expected failure. With 4 s for each call, a bucket without links misses its deadline if the next
bucket's hub has 30,000 sources, and meets it with 100. With 1 s for each call it meets the deadline too.

**Later.** The step is still unlimited, but a batch of claims and a traversal now take the representatives of one bucket only. That test passes. The shards
then traverse a hub once for each bucket of the backlog, which the lookup cache shares up to its size. The tasks for a stored hub's new sources still have the start of
the whole step as their anchor, so `TestStoredHubDelaysNoBucketBeforeItsSources` is an expected failure. A step for each bucket would fix it, but a long step is
what lets a shard catch up, as the table shows.

**Fix for a stored hub.** The step stays long, but its targets are scanned by bucket, and a task's anchor is in the first bucket that has a source. Representatives
of an earlier bucket are traversed before such tasks. Scanning the buckets one after the other still missed the test's deadline, at 14 s each, so four are read together.
Link tasks of different buckets still run in one traversal, because a group's direct links must come first. So a bucket that has link tasks of its own can wait for the hub.
