# A disk with slow reads delayed sealing, and its node was not evicted

**Found by** an independent test of the core (`slow_reads_delay_sealing_unnoticed`).

**How it showed.** All traces had an external parent, and each read of one of three disks took 200 ms. Sealing was over 120 s late after
four minutes, while decisions lagged by under 10 s. The node kept its shards, and `status` advised adding nodes.

**Cause.** The [limit of 100 ms](faulty-machines.md) applied only while `CompleteCursor` lagged. Incomplete shapes, fragment checks and links
hold back only `Cursor`, which sealing follows.

**Fix.** The limit also applies once `Cursor` has an excess lag of 30 s, if the disk has exceeded it for 20 s. That duration is required because
a large trace delays `Cursor` in a healthy cluster, and causes a burst of reads on a few nodes. The conditions on the median, overload and
processor waits are unchanged. In one rerun, the node was evicted when sealing was 32 s late, and sealing was on time 10 s later.

**Tests.** `TestSlowReadsEvictOnceSealingIsBehind` failed without the fix. `TestSealingBacklogOfABusyClusterEvictsNobody` covers the opposite mistake.

**Cost.** Each eviction marks about 15 s of records. A healthy disk that stays ten times slower than the median for 20 s during such a backlog is evicted too.

**Still open.** Latency is measured on stream files. With 900 ms for only the reads of the Raft store's files, no node is evicted, and sealing was
124 s late after the fix (`TestNodeWithSlowStoreReadsDelaysNoSealing`, which models the heartbeats). No fix was attempted, for lack of time. One would measure
those reads too, and probe them during an eviction. The lag of `Cursor` alone cannot select a node, because a large trace causes it too.
Probes of a slow link also tighten only while `CompleteCursor` lags. No failure was shown for that.
