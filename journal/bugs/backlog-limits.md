# Backlogs started automatic limits, and two bounds of fixed limits were wrong

**Found by** independent testers, from reading the code. Each bug was then shown by its test, which failed without the fix.

## Automatic limits

After an outage of 120 s, a service lost 2,448 spans that its agent had queued, although the logs had room for all of them.
The leader extrapolated the few seconds of the delivery over half of a window and a lookback, and so predicted full logs.

**Fix.** Nodes report the delay of each service's spans. While that delay explains the excess over twice the usual rate, the leader
extrapolates by only 3 s. Neither a usual delay, as of a slow clock, nor one that grows during the excess counts.
A first version exempted a backlog altogether, but a large one would then make the cluster refuse every service.

**Tests.** `TestBacklogAfterAnOutageStartsNoAutomaticLimit`. `TestFloodOfDelayedSpansGetsAnAutomaticLimit` checks the bounds.
Three real nodes accepted a backlog of 40 s in full. The same burst with current end times lost 8,750 spans to a limit. Each ran once.

**Cost.** A node reads one end time for each service of a request. The fix caused a [regression](delayed-floods.md).

**Open.** A backlog that would really fill the logs or the memory is limited, and the agent discards its remainder
(`TestBacklogThatExceedsTheLogsIsNotDiscarded`). A retryable refusal would save it, but a request of several services must be answered
with a partial success. The limits for store space, storing time and 2 million spans of one trace ID make no exception for a backlog.
The first part [was fixed later](large-backlogs.md).

## Fixed limits

| How it showed | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| A pending backlog was rejected after the operator had set the same limit again. | Each command reset `UnusedSpanCount`. | The same rate changes nothing. Another rate keeps the unused time. | `TestFixedLimitThatIsSetAgainAcceptsAPendingBacklog` | Repeating the command no longer ends a rejection. |
| One span in the old report of a resumed node admitted five times the limit. | Its `ReportDelay` applied to the whole rate. | A late report raises the bound by at most its own spans. | `TestOldReportOfAResumedNodeDoesNotAdmitAFloodAboveAFixedLimit` | None |

## Open: a flood with a slow clock

An independent tester saw a flood from a new service whose clock was an hour slow get this limit in 4 of 16 runs. The other services in its queue lagged by up to 12 s, and
21 of 59 records were marked. No span was discarded, so the limit stays. A new service has no usual delay, and any variation then passes for a draining queue.
That is the probable cause: `TestFloodWithASlowClockAndAVaryingDelayIsNoBacklog` shows it in a model. No fix was tried.
