# Bugs in the fixes of the export and the agent

Found by an independent test of [the export's fixes](export-skips.md) and [the agent's](agent-and-clients.md).

## A standby trusted a group that was never selected

In `export_standby_trusts_unselected_group`, up to 4 of 12 retained traces were never exported. Shards expire a bucket up to 10 s apart.
In between, a standby awaited a second group of that bucket, whose cursor had passed the trace without sending it.

A standby now ignores every bucket that any shard has expired. The awaited shard's expiry alone would not suffice, because a new leader
never sees the first group. Cost: a shard with standbys reads every shard's summary for each batch, and about once a second while it waits.
A trace that is sent during those 10 s can be sent twice. Test: `TestUnselectedGroupThatExpiresLaterIsNoProofOfDelivery`.

## A run of rejected traces blocked the later ones

In `export_crawls_through_rejected_traces`, a shard passed 1.3 traces a second after 16 rejections, because it took them for an outage.
It now looks for an acceptable trace from the newest one and from random ones, and each success allows 128 rejections without a delay.
No delay at all would flood a failing backend. Cost: up to 128 quick requests per shard when an outage begins.
Test: `TestRunOfRejectedTracesDoesNotBlockLaterOnes`.

## Each part of a rejected trace took a minute

In `export_skips_large_trace_part_by_part`, a trace of 1 MB still held the cursor after 150 s, because each part of 64 KiB started with
no rounds. A part now inherits the rounds of the last skipped one, unless the backend has reversed a rejection since.
Each still takes one round, of at least a second. Test: `TestFurtherPartsOfARejectedTraceAreSkippedAfterOneRound`.

## An empty response of type `text/html` was a failure

In `export_repeats_on_empty_html_response`, every trace was repeated without end, because the type was refused whatever the body.
An empty body is now accepted, as is JSON with unknown fields beside `partialSuccess`. JSON with only unknown fields stays a failure,
because any other API can send it. Test: `TestOnlyAnOTLPResponseAcknowledges`, which had required the refusal.

## Card masking made large HTTP requests time out

In `agent_times_out_on_large_http_request`, masking 18 MB took 12 s, and the agent's request to its own gRPC port timed out after 10 s.
The full pattern now runs only where there are 13 digits or separators, and the timeout is 5 minutes. The request takes 2.1 CPU-seconds,
against 0.7 with the second release's pattern. A span with a long number in an attribute still has the full cost.
Test: `TestCollectorAgentAnswersAnHTTPRequestAfterSlowProcessing`.

## Open: a fixed limit rejects the agent's backlog

In `agent_drops_backlog_below_fixed_limit`, a service below its fixed limit lost up to 163 of 400 flows after an outage of 45 s, because
the agent drains its queue above the limit. A node has three answers to such a request. Accepting it breaks the limit. A retryable refusal
blocks the host's other services, and fills their queue if the service stays above its limit, which was the worse bug. So it still rejects.
A fix needs a queue for each service in the agent, or a limit by the spans' own times, which summaries do not carry. [The second was built later](agent-backlog.md).
