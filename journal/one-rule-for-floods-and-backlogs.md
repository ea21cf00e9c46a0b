# One rule for floods and backlogs

## Problem
The shipped Collector had one queue for a host, so it asked the cluster to reject a limited service instead of refusing it. Each wrong limit
then lost acknowledged spans. The cluster tried to spare backlogs by their delay, and healthy names by their format. A delay cannot tell a
backlog from a flood with a slow clock, and ten cases stayed open.

## Choice
A request of one service is always refused retryably, so a wrong limit costs only time. The header, the delays, the limit for backlogs, the credit
of fixed limits and the name patterns are gone. Names beyond 65,536 share one quota.

A name keeps its entry for 24 idle hours. With the 10 minutes of the counts, a flood of up to 110 names a second for each node would never reach the shared quota.

## What failed
| Attempt | Result | Change |
|---|---|---|
| The 3 s forecast of backlogs for memory too | A hub of 100,000 spans/s on nodes of 256 MiB was limited after 11 s, and 1,022 attempts of the other services were refused. Assembly sees a span seconds after its arrival, which the test model lacked. | Memory keeps its forecast of half a window. In three alternating runs, 43a59d3 and this build then refused no other service. |
| Ending a limit after 45 quiet seconds, as before | A limit now starts at almost 90% of the logs, so the next burst filled them to 113% in the model. | It also waits for room for 6 s of that traffic. |
| Freezing a limited service's usual rate | A backlog counted only while it was bursting, so its usual rate grew, the forecast left it no room, and it never drained. | The usual rate is that of the accepted spans. That also deleted its transfer out of the total. |

## Two causes that remained
- **Successive large traces on different nodes** added up, because a node ended a trace only when it saw the next. It now also ends one that is idle for 5 s.
  By calculation, traces of 1.2 million spans still add up from about 400,000 spans/s on. Exact counts would need the leader to follow each ID.
- **One trace of 128 or more services** evaded the limits, which were for services and at most 128. The trace ID is now measured and limited
  under a name of its own. Raising the bound would only have moved it.

## Floods
Three nodes with 1 GiB of memory and 1 GiB of disk, default window and lookback, three clusters on four cores. Each flood ran for 210 s, in its own requests,
beside a verified 3,000 spans/s. No other request was refused, and the verifier found no violation.

| Flood | Accepted spans | Resource |
|---|---|---|
| Unique names, 50,000 spans/s | 160,000 | Store space |
| Unique service names, 10,000 spans/s | 312,000 | Store space, by the shared quota |
| One trace ID, 100,000 spans/s | 2,021,000 | Assembly memory |
| A hub, 50,000 spans/s | 3,359,000 | Log space |
| 1 MB attributes, 20 spans/s | 644 | Log space |
| 1 MB attributes, 60 spans/s from SDKs | 674 | Log space |

With 256 MiB, one trace ID at 100,000 spans/s fills its node's memory in about 6 s, and others are refused for a window. 43a59d3 does the same
(1,359 refused attempts, against 1,478). At 30,000 spans/s neither refuses. This is open.
