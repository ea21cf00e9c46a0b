# A node with a slow Raft store kept its shards

**Symptom.** With 900 ms for each read of only the Raft store's files, no node was evicted, and sealing was 124 s late.

**Cause.** The detection of a slow disk measured only stream files.

**Fix.** The store's file system is a `host.MeteredDisk`, which averages its reads and syncs as the streams do. The heartbeat carries the higher
average, and the rule for a suspect disk compares it with the median of the nodes that have a store. While it is high, the node probes the store's
directory, because an evicted node has no other reads that could show its recovery.

The meter lies below the wait for disk space, and does not see Pebble's write stalls. So neither a full disk nor a backlog of compactions counts as
latency. The value counts only while decisions or sealing lag: a slow follower delays nothing, and an eviction marks records.

**Tests.** `TestNodeWithSlowStoreReadsDelaysNoSealing` models the heartbeats. `TestNodeWithASlowRaftStoreIsEvictedUntilItRecovers` runs whole nodes in
virtual time. Its first version restarted the slow node, which then led no shard and delayed nothing.
