# A short pause left torn traces unmarked

**Found by** an independent test of the core (`short_pause_announces_torn_flow`).

**How it showed.** The metadata leader was paused for 5.5 s, and a client gave up a request after 5 s. The rest of that trace was announced as a new flow.

**Cause.** Only a member that was marked down caused a mark, and that takes 3 to 10 s. An abandoned request recorded no refusal, since one client could otherwise suppress all announcements.

**Fix.** A process now [measures its pauses](clock-jumps.md), and records one of 3 s or more as a refusal. A shorter one can be a scheduling delay on a healthy
machine. It counts only if the node finds an abandoned or incomplete request within 1 s, and the frontier waits for that second.

**Tests.** `TestPauseThatMarksNoMemberDownCountsAsRefusal` and `TestShortPauseCountsAsRefusalOnlyWithAnAbandonedRequest` failed without the fix.
`TestOnlyAbandonedAndIncompleteRequestsAreReportedAsAbandoned` covers the receiver. On five processes, a pause of 1.4 s marked the record with an abandoned request, and not without one.

**Cost.** A pause of 250 ms to 3 s delays decisions by up to 1 s and a heartbeat more. A counted pause marks records until 7.5 s after its end, for a Collector's first retry.

**Limits.** A client that gives up within 3 s while it is still connecting leaves no request, so nothing is marked
(`TestClientThatTimesOutInTheHandshakeIsReportedAsAbandoned`, an expected failure). A [partition](short-partitions.md) is no pause, and has its own check.
