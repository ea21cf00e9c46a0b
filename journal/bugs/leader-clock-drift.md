# Behind a proxy with unequal latency, the leader moved its own clock

**Found by** an independent tester (`proxy_latency_drifts_cluster_time`). It was a regression of the fix for [early arrivals](early-arrivals.md),
and was never released.

**Symptom.** Three nodes advertised proxies that delayed responses by 150 ms. Cluster time lost 0.24 s each second until it stepped forward.
With the delay on requests, it was 6.6 s ahead after a minute.

**Cause.** The leader sends its heartbeats to its own advertised address, and applied the responses as a follower does. That assumes equal latency
in both directions. On a follower the resulting error is constant, but on the reference clock each heartbeat added it again.

**Fix.** The leader sets `IsOwnReading` in a response to its own process, and does not apply such a reading. A check of the role at receipt would be
wrong for a response that is in flight during a change of leader.

**Test.** `TestClusterTimeDoesNotDriftBehindAProxyThatDelaysResponses`, which failed without the fix.

**Cost.** None. No other process receives the new field.
