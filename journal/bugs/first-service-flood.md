# A flood of a new cluster's first service was not limited

**Found by** an independent test of [the fix for early floods](evaded-limits.md), of which it was a regression.

**How it showed.** In `first_service_flood_not_limited`, a service grew 24 times without a limit, and every service was refused.

**Cause.** After 10 s, baselines changed only over an hour. A steady service that had connected after 15 s seemed to have grown as much
as the flood, so neither stood out.

**Fix.** Baselines are the mean since the start again. They change slowly only while the trend would fill 90% of the logs or of the memory
within the time for which those hold a span.

**Test.** `TestFloodOfTheFirstServiceOfANewClusterIsLimited` failed without the fix.

**Cost.** From reading: if a service joins a new cluster whose logs stay on such a trend, its rate counts as growth for up to an hour, as it
does in an old cluster. A rise that is too slow for that trend becomes usual.
