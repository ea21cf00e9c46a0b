# `status` reported a lost quorum while a slow leader was replaced

**Found by** `TestStatusReachesASlowLeader`, which failed in about 1 of 100 runs.

**Cause.** With 800 ms of latency, the leader sometimes loses its role, as after its eviction. The second request of `status` was
cancelled as soon as heartbeat responses had stopped for 3 s, which left no time for the election. Its attempt could also wait 5.5 s for the former leader.

**Fix.** Further requests start every second and overlap. They continue for 3 s after the node has lost its leader, and for 10 s in all.

**Test.** `TestStatusWaitsForTheSuccessorOfASlowLeader` failed in 10 of 10 runs without the fix. The original test is unchanged.

**Cost.** Just after the loss of a quorum, `status` takes up to 4 s longer. A slow leader gets up to ten requests for one call.
