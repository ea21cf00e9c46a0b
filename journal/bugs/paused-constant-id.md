# A large trace reset the count of a constant trace ID

**Found by** an independent tester of the [fix for successive large traces](successive-large-traces.md), which caused it.

**How it showed.** A service sent a constant ID at 100,000 spans a second, and after each million a trace of 210,000 spans. It was never limited.

**Cause.** The node took the paused ID for ended, subtracted its spans and forgot it.

**Fix.** A node keeps ended IDs. After 200,000 more spans it reports an ID's spans beyond 20,000 a second as `ResumedSpans`, which the leader adds.
A retried request therefore restores nothing. A first version let such an ID end again. Each cycle then subtracted the bucket's drain twice, and the test still failed.

**Test.** The case "constant trace ID that pauses for large traces" of `TestOnlyALastingTraceIDOrLinkTargetIsLimited` failed without the fix.

**Cost.** One byte for each service in a heartbeat. A real trace that pauses for another and resumes is not subtracted at its end.
