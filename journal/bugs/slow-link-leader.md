# A shard stays on a leader that is slow only at links

This bug is open.

**Found by** a run on 72 machines. One shard's leader lost 53% of its CPU time to its host. Its complete representatives kept up, but its link groups
fell 150 s behind while the other 31 shards were current. That retained every node's logs until `flowdedup node drain` moved the shard.

**Cause.** `measureOutlierLags` compares assembly and `ShardProgress.CompleteCursor`, but not `ShardProgress.Cursor`.

**Why it is not fixed.** A backlog of links can also come from one shard's data. A move then does not help, and each new leader would lose its share in turn.
A fix needs a measure of the node's speed that is independent of its shards' work.

**Test.** `TestShardsLeaveALeaderThatIsSlowOnlyAtLinks`
