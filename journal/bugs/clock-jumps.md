# A jump of both clocks postdated arrivals and hid refusals

**Found by** an independent test of the core (`clock_jump_postdates_arrivals`, `clock_jump_refusals_unmarked`).

**How it showed.** After a jump of 8 s, a follower acknowledged a timely span with an arrival after its window, so the span was not stored. After one
of 55 s, it refused every request and recorded those refusals in the future, so a torn trace was announced as new.

The second script sometimes ended with a `TypeError`, because it used the result of a failed `explain`. While the node's time was ahead, `explain` returned
503 in 6 of 12 runs. With the fix it succeeded in 12 of 12. The scripts now also retry it.

**Cause.** A process took the jump for a pause and used the new time at once. Cluster time cannot decrease, so the next heartbeat could not correct it.
A jump of the monotonic clock alone by under 10 s had the same effect, and a leader passed a jump of under 20 s on to every member.

**Fix.** A process reads its clock every 100 ms, and omits a gap of 250 ms or more from cluster time until another metadata voter has answered a ping.
The first answer that agrees ends the check. Otherwise the process removes its lead on the answers. Voters with a gap of their own are no evidence.
Ending the lease while heartbeats show a lead was rejected: requests before that heartbeat would still be postdated, and the node would be down for as long as the jump.

**Tests.** `TestJumpOfBothClocksChangesNoArrival`, `TestShortJumpOfAMonotonicClockChangesNoArrival`, `TestNodesWhoseClocksJumpTogetherDoNotConfirmEachOthersTime` and
`TestRefusalAfterAClockJumpOfAnIsolatedNodeIsRecordedAtItsTime` failed without the fix. `TestPauseOfAllNodesAdvancesClusterTime` checks that a real pause still counts.
`TestProcessStopsAfterAJumpOfBothOfItsClocks` now confirms the gap itself, because the exit is only the fallback.

**Cost.** Ten timer events a second on each node. After a gap, requests wait for one round trip, or up to 1 s if no voter that answers agrees.
They are refused if none answers in 2.3 s. The ping has a new optional field.

**Limits.** A jump below 250 ms can go unnoticed until the next heartbeat. A jump still counts as a pause if only voters with a gap answer, or on a leader that
receives heartbeats but no answer to its pings for 2 s. A jump beyond the lease closes the OTLP ports until the next heartbeat, which marks records.
`TestJumpBelowTheMinimumGapChangesNoArrival`, `TestJumpOfAllLiveVotersChangesNoArrival` and `TestJumpOfALeaderWithoutPingAnswersChangesNoArrival` show
the first three cases as expected failures.

## Regression: an abandoned request was saved

An independent test of recorded histories paused a node for 0.4 s, and then cut it off. A request that its client had closed meanwhile was saved, because the check for that
preceded the wait for the voters. It now follows the wait. `TestRequestThatIsAbandonedDuringAClockCheckIsNotSaved` failed without that.
