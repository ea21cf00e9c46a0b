# A faulty machine with two nodes stopped the cluster

**Found by** an independent tester: `two_node_machine_stops_cluster`.

**How it showed.** With six nodes on three machines and one machine's peer ports blocked, nothing was sealed, and every node refused spans.

**Cause.** The limit on evictions counted nodes, so the second node kept its work. The rules for slow disks, stalled nodes and slow nodes had the same mistake.
A node also probed only its first three suspects, so the rest of a larger zone could go unreported.

**Fix.** The limit counts machines, and one zone as a single machine. A node probes all of its suspects in the zone or on the machine with the most failures.
The limits on stalled and slow nodes count machines, but not zones, because overload has the same symptoms.

**Tests.** `TestEvictionsCountAMachineOrAZoneOnce`, `TestProbesFindEveryNodeOfAnUnreachableZone` and `TestBothNodesOfALaggingMachineLoseTheirPartitions`
fail without the fix, and the script passes.

**Cost.** A wrong diagnosis can remove a zone's capacity, though never half of the members. While a zone is unreachable, each other node may probe all of its nodes.
