# A second agent's backlog counted as a growing queue

**Found by** an independent tester of the [limit for backlogs](large-backlogs.md), with three nodes and two agents.

**How it showed.** Both agents lost their connection at once. The second reconnected 104 s after the first one's limit began, and got the limit of a flood.
Over 60,000 acknowledged spans were discarded.

**Cause.** Any delay well above that of a service's first limits counted as the growing queue of a flood.

**Fix.** It counts only if the spans ended after the first limit began, and the delay has not fallen since the previous limit.
Raising the reference delay for older spans was rejected: the delay of a flood stops growing when its queue is full, so it would block the queue without end.

**Tests.** `TestBacklogOfASecondAgentIsNotDiscarded` lost 26,800 spans without the fix. `TestFloodThatFillsItsQueueBeforeTheFirstLimitCountsAsGrowing` checks the bound.
The tester's script now shows the limit `backlog` and no rejection, in one run. It ends before the second queue is empty.

**Cost.** A flood in the queue of a backlog blocks that queue's other services at least until the spans from before the first limit are delivered.
A slow clock extends that by its offset if the service's usual delay is unknown.

**Open.** An outage that begins after the first limit still looks like growth (`TestBacklogOfAnOutageThatBeginsDuringAnotherBacklogIsNotDiscarded`).
The reports have one mean delay for each service, so a full fix needs the delay of each queue.
