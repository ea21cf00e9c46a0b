# A test's proxy delayed responses unevenly

**Found by** a developer who repeated the unit tests: `TestClusterTimeDoesNotDriftBehindAProxyThatDelaysResponses` failed 6 of 47 runs.

**How it showed.** After a change of leader, a follower's clock stayed up to 77 ms behind, where the test allows 50 ms. It did not drift.

**Cause.** The test's proxy slept 40 ms in each read, so a response took at least 80 ms, and longer if it needed more reads. A clock is corrected by half of the shortest
round trip, so a longer delay in one direction leaves it further behind. That issue is open. `TestClusterTimeIsExactBehindAProxyWithAnUnevenDelay` keeps the earlier proxy and the limit, as an expected failure.

**Fix.** The proxy delays each byte by 80 ms. The limit is unchanged, and the test still fails if the leader applies its own readings.

**Cost.** None: the product is unchanged.
