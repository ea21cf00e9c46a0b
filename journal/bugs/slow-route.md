# One faulty link between two nodes stopped the cluster

**Found by** an independent test of the core (`one_faulty_link_stops_cluster`).

**How it showed.** The link between two of four nodes dropped large packets, or was throttled. Decisions stopped, and after a minute every node refused spans.

**Cause.** Any direct response ended a route check, and pings are small. An eviction needs two reporters, and each end had one.

**Fix.** If one peer alone fails two rounds of probes, the node repeats the probe through the metadata nodes. It keeps a detour while only such a probe
passes. While decisions lag, it also probes the peer for which it has waited longest, which need not be one of its three successors.

**The same mistake elsewhere.** A node with 700 ms of latency that missed its heartbeats once lost its leaderships. Decisions then kept up, so nobody
probed it, and it kept its partitions. That failed `TestMachineWithAFaultyLinkLosesItsWorkUntilItRecovers` in 6 of 48 runs. A process whose heartbeats
resume is now probed, and the test passed 100 of 100.

**Test.** `TestSlowLinkBetweenTwoNodesGetsADetour` had a lag of 58 s without the fix. The script passes.
An independent attempt to break the fix found that a down member counted as a second failed peer (`failed_node_blocks_slow_link_detour`).
Only live ones count now. `TestSlowLinkGetsADetourWhileAnotherNodeFails` failed in two of three runs without that.

**Cost.** Two clock readings for each call between nodes. A detour sends two probes a second.
