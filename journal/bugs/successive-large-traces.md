# Successive large traces were limited as one trace ID

**Found by** an independent tester, on three processes without a fault.

**How it showed.** A service sent traces of 600,000 spans one after another, at 80,000 spans a second. In the ninth it was limited for
"spans of one trace ID", with 13% of the assembly memory used, and its spans were rejected.

**Cause.** The leaky bucket for `RepeatedSpans` has one level for each service. The spans after the first 200,000 of different traces added up.

**Fix.** A node follows the IDs that it has counted for each service. Once it counts an ID that began after another's last span, it reports the other's
spans as `EndedSpans`, which the leader subtracts from the level. Constant IDs of several hosts overlap, so they still add up.

**Test.** The cases "successive traces of 1.2M spans" and "2 workers with such traces" of `TestOnlyALastingTraceIDOrLinkTargetIsLimited` failed without
the fix. Three new cases require that concurrent constant IDs are still limited. The tester's script passes.

**Cost.** One byte for each service in a heartbeat, which earlier releases ignore, and up to 64 IDs for a service with large traces.

**Open.** Traces that each go to another node still add up until those nodes get a further one (`TestSuccessiveLargeTracesOnDifferentNodesAreNotLimited`).
A timeout for idle IDs was rejected, because a constant ID whose client changes nodes would evade the limit. A full fix needs the IDs in the heartbeats.
