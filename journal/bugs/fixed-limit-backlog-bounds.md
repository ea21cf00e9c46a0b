# The backlog of a fixed limit had wrong bounds

**Found by** an independent test of [the backlog's fix](agent-backlog.md). Each test below failed without its fix.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `leader_change_limits_compliant_service` | Services at 90% of their limit lost up to 3,150 spans after crashes of the metadata leader. | The new leader counted several seconds of spans at once, but the bound assumed 2 s from a span's arrival to its count. | Nodes report the first arrival, and the bound uses the measured time. | `TestLeaderChangeDoesNotLimitAServiceBelowItsFixedLimit` |
| `one_old_span_suspends_fixed_limit` | One span that was an hour old admitted five times the limit. This was a regression. | The longest delay applied to all spans. | The limit keeps a histogram of the delays. The spans above any delay raise the bound by at most their number. | `TestOneOldSpanDoesNotAdmitAFloodAboveAFixedLimit` |

A mean delay was considered instead of the histogram, but a few very old spans would still dominate it.

**Cost.** About 50 more bytes in each heartbeat and metadata delta for each service with a fixed rate that sends, in format version 5.
A flood that starts during a leader change can be further ahead of its rate, by the length of that change and within its unused rate.
