# Traffic counters decreased after a loss or a restore

A shard that `declare-lost` continued on a lagging replica, or a restored cluster, served its older totals: 11 after 21 in the test. Prometheus takes any decrease
for a reset to zero, and so reports the whole remaining total as one increase.

The counts are gone, so the series must end. A forced shard now records the time of its loss, and a scrape hashes those times and the incarnation into the label
`generation`. It is absent until either happens. One value covers all shards, because `(other services)` is a sum over them.

Resetting the counters to zero was rejected: a counter would still decrease, and one that passes its old value before the next scrape would hide the reset.
A count of losses was rejected as the label, because it is rolled back with the shard.

Tests: `TestNoTrafficCounterDecreasesAfterDeclareLost` and `TestNoTrafficCounterDecreasesAfterRestore`. Both failed before.
