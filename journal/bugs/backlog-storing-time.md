# The agent discarded a backlog that exceeded the storing time or the store's pace

**Found by** independent testers, with the [other limits of backlogs](backlog-limits.md). Both were known issues.

**Cause.** These limits judge a service by its rate alone, and the agent asks for permanent rejections.

## Storing time

**Fix.** The [retryable limit](large-backlogs.md) now applies if the delay explains the spans, and twice the service's usual span rate would stay below the
storing rate. Any such limit lasts until the service owes half of what it may. The service thus gets no more storing time than a steady one.
A shortage of logs or memory takes precedence, because a limit for storing time would end without regard to it.

**Tests.** `TestBacklogThatExceedsTheStoringTimeIsNotDiscarded` failed without the fix, and also bounds the accepted work. `TestFloodOfLinksIsNoBacklog` and
`TestTimelyFloodOfLinksReplacesTheLimitOfABacklog` check that floods are still rejected. Three real nodes got 2,000 links a second to one trace for
4 minutes, and then a backlog of 1,500 s, from a script with the agent's header. Without the fix, 8,900 of 35,360 spans were rejected. With it, none was,
four requests were retried, and no request of another service was refused. Each was one run.

**Cost.** The other services of that agent wait with the backlog, 40 s in that run, and their records are marked.

**Open.** A service that usually takes over half of the storing rate would block its agent for longer than the outage, so it keeps the ordinary limit
(`TestBacklogOfAServiceNearTheStoringLimitIsNotDiscarded`). The usual rate includes the backlog itself, above all in a new cluster: after only 40 s of
usual traffic, the same run still lost 8,760 spans.

## Store space: a failed attempt

A prototype let a service be further ahead by the pace that its outage had left unused. It passed `TestBacklogThatExceedsTheStoresPaceIsNotDiscarded`, a day's
backlog at 90% of the pace, but was dropped for two reasons:

- The service was then 12.8% of the store ahead, so 20% more traffic for 2 s got the ordinary limit. The excess takes two days to drain.
- Records expire by arrival, so the backlog is retained for the whole retention. Six days later nothing expires for a day, and by calculation
  the service needs 8 days at 90% of the pace, or 103% of the store. That would refuse every service.

Retries do not help either: they would delay the agent's other services by hours, for those two days.
