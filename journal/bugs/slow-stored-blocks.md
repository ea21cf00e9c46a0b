# One disk with slow reads made stored buckets unreadable

**Found by** a model tester (`slow_reads_keep_shard_leader`).

**Symptom.** Each read of one node's earlier `.rows` files took 1 s. Every read of an earlier bucket then failed on every node after 8 s, and `status` was `OK`.

**Cause.** Only a shard's leader serves reads. It asked another replica for a block whose read had failed, but not for a slow one. A node is evicted for slow reads only while
decisions lag, which old files never cause.

| Option | Outcome |
|---|---|
| Evict the node without a lag | Not built. Its probe and its new files are fast, so it would return within 40 s and fail the same reads again. |
| Hedge each read after 100 ms | Not enough by itself: 80 blocks would still exceed the deadline. |
| Hedge, and then ask the other replicas first for ten times the slow read's duration | Chosen. A short stall diverts few reads. |

A block whose read takes over 500 ms twice, the second time without the page cache, is appended to the newest file like a repaired one. The scrub finds the others.
If the new copy is slow too, rewrites back off to one in 10 minutes. Slowness never makes a block lost: without another copy, the read waits.

**Tests.** `TestSlowRowsAreBypassedAndRewritten` (seeded), `TestSlowRowWithoutAnotherCopyIsNotLost` and `TestDiskThatIsSlowEverywhereDoesNotFillWithCopies`.

**Cost.** A goroutine and a timer for each block that a query reads. A diverted block is read and sent by both other replicas.

**Limits.** Pebble's tables differ between replicas, so their reads cannot be diverted. A slow sector there delays reads until its block is cached or compacted.
`status` names the node only while a block is being rewritten; its log has a warning.
