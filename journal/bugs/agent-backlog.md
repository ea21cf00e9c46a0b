# A fixed limit rejected the agent's backlog

**Found by** an independent test of the connectors. In `agent_drops_backlog_below_fixed_limit`, a service at two thirds of its fixed
limit lost up to 163 of 400 flows after an outage of 45 s. It was a regression of the header `flowdedup-on-limit`.

## Cause

The limit applied to the rate of delivery, and the agent drains its queue at full speed. The leader also multiplied each node's last
reported rate by the length of its own step, so it could count one burst twice.

## Fix

Nodes report the accepted spans of such a service as a count, with the longest time from a span's end to its arrival. The leader counts
each report once. No rejection starts while the excess is at most the rate times that delay, and at most what the service has left unused
since the limit was set. The second bound keeps the average below the limit whatever the timestamps say.

Only the delay tells a backlog from a flood after an idle time. So a host whose clock is ahead gets less, and a backlog from before the
limit was set or changed gets nothing. Changed and automatic limits [were fixed later](backlog-limits.md).

A first version skipped each node's first report under a leader. `fixed_limit_exceeded` then admitted a second burst in one of two runs,
probably for that reason. Only reports from before the previous leader's last commit are now skipped, and it passed in three of three.

## Cost

A further pass over each request with a service that has a fixed rate, and about 100 bytes in each metadata delta for each such service
that sends. A backlog arrives at full speed. A host whose clock is behind by up to 30 days can use that much of the unused rate at once.

## Tests

`TestBacklogOfAServiceBelowItsFixedLimitIsAccepted` failed without the fix. `TestBacklogDoesNotRaiseTheAverageAboveAFixedLimit`,
`TestIdleTimeDoesNotAdmitAFloodAboveAFixedLimit` and `TestDeliveriesOfARepeatedReportAreCountedOnce` check the bounds.
