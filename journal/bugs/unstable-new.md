# `new` changed after sealing

Found by an independent test of the core.

- A flow whose first records were marked lost its `new` record, or got a second one, when earlier buckets expired (`new_changes_with_retention`).
- A flow was `new` in two buckets if its first representative was a large trace, because the second bucket's record was stored first
  (`large_trace_new_twice`).

## Cause

Each read derived `new` from the periods of refusal and from the flow's retained records. Both expire. `first_seen` came from the records
stored so far, which omitted a claim that waited in the queue of large traces.

## Fix

From format version 5 on, a record's header stores its mark and its flow's first bucket with an unmarked record. The flow's entry keeps
that bucket beyond its expiry. A large claim keeps its mark in its task, and counts toward both buckets while it waits.

The change starts at a bucket boundary. Earlier buckets keep the derivation, and a flow's first such bucket is computed once, when
it gets its first record with a stored mark.
That computation first read the header of every retained record after a lasting limit, which delayed sealing by 30 s at 1.3 million
records (`upgrade_after_limit_stalls_storing`, from an independent test of upgrades). It now skips the buckets that are marked as a whole.
Only that script shows the difference, since the result is the same.

## Cost

About 2 bytes for each record, and 4 for each entry of a flow. Reads of new buckets need no scan of the flows.

## Tests

`TestNewDoesNotChangeWhenEarlierBucketsExpire` and `TestFlowIsFirstSeenWithItsLargeTraceAlthoughALaterOneIsStoredBefore` failed without the fix.
