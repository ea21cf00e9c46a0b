# The agent discarded a backlog that exceeded the logs or the memory

**Found by** independent testers, with the [other limits of backlogs](backlog-limits.md). It was a known issue.

**Cause.** Such a backlog got the limit of a flood, and the agent asks for permanent rejections.

**Fix.** If the delay explains the excess, the limit has the cause `backlog`. Nodes refuse only delayed spans, retryably, and report the
agent's queue as blocked, which marks the records. The limit ends when there is space for another burst. A flood of timely spans, or a delay
that keeps growing, gets the ordinary limit. Two earlier rules for the end failed in the model: waiting for the fill of the limit's start, or for
three quarters of the spare space, delivered less than the usual rate once the usual traffic took 80% of the logs.

A first version also took a [constant delay](delayed-floods.md) for a backlog. With the real Collector, the flood of a new service with a slow
clock then blocked the agent's other services for as long as the run lasted. `TestFloodOfANewServiceWithASlowClockIsNoBacklog` checks that.

**Tests.** `TestBacklogThatExceedsTheLogsIsNotDiscarded`, whose queue now retries a refusal, `TestBacklogThatExceedsTheMemoryIsNotDiscarded` and
`TestBacklogOfAnAgentIsRefusedAndItsQueueCountsAsBlocked`. `TestFloodDuringTheLimitOfABacklogIsRejected` checks the bounds.
Three real nodes with a window of 8 s and a lookback of 30 s got an agent's backlog of 130 s. Without the fix, 12,120 of 133,040 spans were
discarded. With it, none was in two runs, and no request of a service that sent directly was refused.

**Cost.** The other services of that agent wait with the backlog, about 50 s in those runs, and their records are marked. A flood in the same queue blocks them too, until its delay has grown
for over 7 minutes or exceeds what the outage explains.

**Open.** The limits for store space, storing time and one trace ID (`TestBacklogThatExceedsTheStoringTimeIsNotDiscarded`,
`TestBacklogThatExceedsTheStoresPaceIsNotDiscarded`). The first two [were attempted later](backlog-storing-time.md). Store space returns only over the retention, so retries would block an agent for hours. A request of several services still gets
a partial success (`TestBacklogInARequestOfSeveralServicesIsNotDiscarded`). `TestBacklogOfOneTraceIDIsNotDiscarded` and
`TestBacklogWithAConstantDelayIsNotDiscarded` show the other two cases.
