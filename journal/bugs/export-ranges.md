# One trace held back the export

## An unreadable trace

An independent test of the connectors sent a span with 30 MiB of invalid UTF-8 (`binary_attribute_blocks_export`). U+FFFD tripled it, a
read reserves six times a span's size, and that exceeded the 512 MiB of one read. Its reads gave 503, and its shard exported nothing
more, because only the backend's failures deferred a trace.

A failed read of one trace now defers it too, and never skips it. One read may take a quarter of the memory budget, up to 1,280 MiB, which
suffices for 64 MiB of invalid bytes from a budget of 5 GiB. A smaller node still answers 503 and names the flag. Two options were
rejected without being built: a higher limit on every node could end each successive shard leader for lack of memory, and a refusal at
ingest would narrow a promise and leave the stored spans.

Tests: `TestUnreadableTraceDelaysNoOtherAndIsRetried`. [Streaming](unreadable-spans.md) later made the higher limit unnecessary.
Cost: above a budget of 2 GiB, one API read and one export batch can each take up to 768 MiB more.

## A trace that always times out

A review found that such a trace holds the cursor, and a [test](reproduced-open-bugs.md) showed that a new leader sent the 60 later traces
again. Only the leader's memory had the progress after the cursor. For the same reason, a new leader counted delivered traces as expired.

The command that commits the cursor now also has the finished ranges after it. The shard keeps their union, so a former leader's late
commit does no harm. Standbys in other shards read the ranges too.

Tests: `TestTraceThatTimesOutMakesNoNewLeaderRepeatLaterOnes`, `TestNewLeaderCountsNoDeliveredTraceAsExpired`.
Cost: a field of format version 5, of up to about 3 KiB in each commit of a shard while its cursor is held. A shard keeps only the 256
longest ranges, so with more unfinished traces between them a new leader repeats the shortest.

## Open: additions that expire before they are listed

An addition that no leader has finished, and that the current one has not listed, counts as an expired trace even if another group delivers
that trace. Its row is deleted, so its trace ID is unknown. Keeping the rows until the export passes them was not built: they count towards
the store's budget, so a backend that is down would in the end stop ingest. The count is an upper bound.
Test: `TestUnlistedAdditionIsNotCountedIfAnotherGroupDeliversItsTrace`.

A later attempt failed. A prototype let the leader list every settled addition, without the bound of 8,192. The count was exact if the addition was stored
20 s before its expiry, where the current code counts one too many. It was still wrong in the test, where the addition expires before a leader can list it, as
in a leader change. The leader's memory would also grow with the backlog for as long as the backend is down, so the prototype was dropped, at no cost.

Two other designs were rejected from reading the code:

- Keeping only the expired addition rows does not suffice. The other group has often expired too, and its headers and members, which decide the selection, are deleted.
- Making the expiry wait until the export has classified the bucket needs a lookup in every shard, so one unavailable shard would stop the others from freeing space.

No count is always exact within bounded state. Let shard A expire n unsent additions while shard B is unavailable. The exact count is the number of
their traces that B does not retain, so it tells whether the two sets are disjoint. Any two different sets of A give different counts for some set of B,
so A must keep a state that identifies its set, at least n bits, until B returns. Otherwise it must stop expiring. Both grow without a bound.

A fix for the case that all shards are available has to replicate for each addition whether it is selected, independently of the backend, which is a new table and command.

### During a wait for the backend

An independent test of the clients counted 612 and 631 expired traces of 600 in a total outage with links, without a leader change. A worker lists nothing while it
waits for the backend. Expiry now [waits up to 20 s](expiring-group-export.md) for the export, which exceeds its backoff of 8 s. Three real nodes then counted
exactly 600 in two runs with status 503, and in two with a backend that hung. With `Retry-After: 100` they counted 1,100.

`TestDeliveredTraceIsNotCountedAsExpiredAfterABackoff` passes. The variants `AfterALongRetryDelay` and `AfterARequestTimeout` are expected to fail. No fix was built:
the worker would have to list during a request or a wait, and both occur within a batch that refers to its pending traces.
