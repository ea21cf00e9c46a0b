# Refused traces held back the export of the others

Found by model testers on real processes.

| Case | What it showed | Cause |
|---|---|---|
| `export_stalls_behind_rejected_backlog` | 0 of 1,500 fresh traces arrived behind 10,000 rejected ones per shard, and none was skipped | A shard listed only its oldest 8,192 unfinished traces |
| `few_forbidden_traces_throttle_export` | With 403 for 3% of the traces, under a third of the others arrived in 180 s | A shard slept after each failure that was no rejection, over 6 s for each such trace |
| A backend that answers 400 on half of its connections | 7% and 25% of the traces had not arrived after 240 s | A connection was closed only after a timeout |

## Fix

**The pending traces are a cache.** What does not fit is kept as ranges of sequences, so a shard can list any part of its backlog. While a trace is deferred, batches
start in turn at the newest trace, the oldest, the newest and a random one. A batch's failed requests get 0.5 s, and the rounds between two batches 1 s.

**Any code can refuse content.** Each code has an allowance of failures without a delay, which each success on the node renews. It starts at 4, doubles up to 128 when a deferred
trace fails again and the next request succeeds, and is zero once a trace that failed alone is accepted. A rate limit or an outage therefore keeps its backoff.

**A connection with six failures and no success in 2 s is closed.**

## What failed

- Dropping the request limit to one trace for the search left it there under a rate limit. The search now has its own limit, which a success after a delay discards.
- Rounds directly after a success never proved a code behind a refused backlog, because the next request was refused too. They now wait for a batch with a fresh trace.
- A backward batch ran on into the next listed run, failed there, and lost its random position: 180 of 1,200 traces between two refused runs arrived in 10 minutes.
- Evicting a trace before its first round put traces that an outage had deferred behind all refused ones.
- With 64 rounds a batch, taken in turn, the first script passed but skipped nothing in 160 s. The rounds nearest to a skip now come first.
- Fresh traces shared a request with older, refused ones, and then waited for over 20 s in about 1 test run of 20. They now get their own request.
- Closing a connection can fail the next request. A request that the closing interrupts is now repeated at once.

## Cost and limits

- No format changes. A shard takes up to about 5 MiB while the backend refuses traces. A healthy backend gets the same requests as before.
- An outage begins with up to 4 more requests per shard, or 128 if its code has been refusing content.
- Skips are slower: 4,453 of 8,000 rejected traces in 160 s on a busy machine, where the previous code skipped all in the tester's run.
- While a trace is deferred, a backlog is not sent in order.
- Above 32,768 separate refused traces in a shard, the nearest ranges are joined, and the delivered traces between them are sent again. A new leader still knows only 256 ranges.
- Without any success on the node, a shard probes about one trace a second, so a few acceptable traces inside a long refused run are found slowly.
- A shard has one request in flight. `Retry-After` and a timeout hold it up even if only some traces cause them.

## Tests

On real processes both scripts and their controls pass. So do variants with 403 for the backlog and 503 for 20% of the traces. With half of the connections broken, the lag
after 240 s was 2 s, against 238 s before.

`refusals_test.go`: `TestRefusedBacklogDelaysNoFreshTrace` and `TestScatteredRefusedTracesDelayNoOthers` fail on the previous code, as does
`TestConnectionToAFailingReplicaIsReplaced`. `TestBackendThatFailsForAllSpansGetsFewRequests` and `TestRateLimitIsNotTakenForRefusals` bound the requests.
`TestRandomRefusalsLoseNoTrace` mixes refusals, outages, leader changes and expiry.
