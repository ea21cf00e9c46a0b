# Nodes probed a former leader throughout an election

**Found by** CI: `TestOperationsOfALargeClusterWaitForALeaderWithoutCalls` failed, and then in 3 of 8 repetitions.

**How it showed.** While the metadata group had no leader, up to eight nodes a round exchanged 32 KiB in each direction with the former leader.

**Cause.** A node whose heartbeats fail probes its route to the leader ([faulty-link-between-zones.md](bugs/faulty-link-between-zones.md)). It did so even if that
replica had answered each heartbeat with a redirect, which shows that the route works and that no detour would help.

**Fix.** `consensus.Client` records the addresses whose last attempt ended with a redirect, and such a replica is not probed. It has no other cost.

**Tests.** `TestFormerLeaderThatRedirectsIsNotProbed` counts 8 probes in 10 s without the fix.

The test that failed was wrong too. It allowed 8 KiB between the bytes sent by two nodes, whose heartbeats differ in size and are retried at random.
Without any probe, that difference ranged from -53 to -5 kB in 50 runs. The test now counts the operations on the node's connections and allows none. It counts
1,852 if operations do not wait.
