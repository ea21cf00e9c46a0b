# A flood of delayed spans made the cluster refuse every service

**Found by** an independent tester: `delayed_flood_refuses_others`, a regression of the [exception for backlogs](backlog-limits.md).

**How it showed.** A flood of a service whose clock was an hour behind was limited at 62 s instead of 32 s. From 153 s, every node refused a healthy service.

**Cause.** The usual delay started at zero and took minutes to include the clock's offset, so the flood counted as a backlog. A backlog could fill 90% of
the second fullest node's logs, which left no room for logs that were still growing, or on the fullest node.

**Fix.** The usual delay is the mean of the samples so far. A constant delay is no backlog, which covers a service that was too small to be reported
before its flood. A backlog is judged by the fullest node, at the peak that its logs reach if the usual traffic follows.

**Tests.** `TestSlowClockDoesNotDelayTheLimitOfAFlood` and `TestBacklogLeavesLogSpaceForTheUsualTraffic` fail without the fix. The script passes.

**Cost.** A backlog that fits only until the usual traffic follows is limited earlier, and one node with nearly full logs disables the exception.
As for other traffic, no space is reserved for a node's failure after a real backlog.
