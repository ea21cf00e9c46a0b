# The export skipped valid traces, or stopped for good

Found by independent tests of the connectors and of the operator's tools.

| Script | What it showed | Cause |
|---|---|---|
| `export_skips_all_behind_gateway` | 2,000 of 2,000 traces were skipped while a gateway passed on 400 | The probe was an empty request, which a Collector always accepts |
| `export_skips_on_one_bad_replica` | 27 of 100 were skipped while one of two replicas answered 401 | Rejection, accepted probe and rejection is also what round robin gives |
| `export_skips_on_full_collector_queue` | 62 of 500 were skipped in an outage of over 5 minutes | The probe fitted a queue that a trace did not |
| `export_accepts_html_page` | A web page consumed the backlog | Any 2xx was an acknowledgement |
| `export_batch_exceeds_burst`, `export_blocked_by_size_message` | Nothing arrived | A throttled request was never divided |
| `export_split_batch_livelock` | The first part of a batch arrived for ever | A failure restarted the whole batch |
| `export_stays_on_hung_connection` | Nothing arrived after one replica hung | HTTP/2 keeps its connection after a timeout |
| `export_counts_skipped_as_delivered`, `export_counters_too_high` | Three counters were too high | They counted batches, attempts and memberships instead of traces |

`status` showed none of the skips. `export_omits_trace_of_expired_group` found another: a trace in two groups was left to the first, and was never sent
if that group expired during an outage, although the second retained it.

## Fix

One answer, or a synthetic probe, cannot show that content is at fault. Each shard now tracks the delivered parts of each pending
trace, adapts its request size after any error, and defers a trace that fails alone. The later traces are the probe:
[the manual](../../docs/export.md#failures-and-skips) has the rule. The totals of skips are replicated with the cursor from format
version 5 on, and `status` and an alert report them. A group that outlives a trace's preferred group holds its own
cursor until that trace is exported. The first attempt moved the trace to the other group in the leader's memory, and an independent test
lost it with a restart (`export_restart_forgets_moved_trace`).
A timeout during which no request succeeds closes the connection. Pings would miss a replica that hangs but still answers them.

## Cost

- A malformed trace is skipped after at least a minute instead of at once, and only while other traces arrive.
- A trace that always causes a timeout or a retryable error holds the cursor until it expires. Later traces are delivered, but
  `status` reports the lag, and a new leader sends them again.
- A backend that answers 200 with a body that is no OTLP response is now failing.
- A trace in groups of several buckets can be sent twice when one shard stalls for a minute.
- Pending traces take about 1 MiB per shard.

## Tests

The tests of `internal/query/export/export_test.go` run 16 kinds of failure in simulated time, and failed on the previous code.
`TestStatusReportsExportSkipsAfterRestart` covers `status`. `TestConnectionToAHungReplicaIsReplaced` failed without its fix.
Eleven of the twelve scripts pass. `export_counters_too_high` expects a skip
without further traffic, which the rule forbids. `TestFailingTraceDelaysNoOtherAndIsSkippedOnlyForItsContent` and
`TestExpiredTraceCountsOnceUnlessAnotherGroupRetainsIt` require its two exact counts instead.
