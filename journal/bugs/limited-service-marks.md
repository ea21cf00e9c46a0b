# One limited service suppressed every new flow

Found by a review of the journal. While any service was limited, every record had `may_be_partial`, so no service's new flow was
announced. A limit can last for days.

## Cause

A rejection by a limit was recorded like a refusal under overload, which can tear any trace.

## Options

- Marking only the flows that have the limited service is wrong: the torn trace is the one that lacks it.
- Marking only the traces with a rejected span is not enough. A refused exporter backs off and drops spans that no node has seen.

## Fix

Rejections have their own periods in the metadata, by service. When a record is stored near one, it is marked if any of these holds:

- A node has rejected a span of its trace. Nodes keep those IDs in Bloom filters, and the shard's leader asks all of them.
- It has the service, an operation that calls the service in any stored flow, or an orphan that the service calls there.
- One of the two cannot be told: a node has restarted or does not answer, or the trace is large or its shape truncated.

The first version kept its scan of the stored flows for 10 minutes, and an independent test of the clients had a caller that was first
stored in that time announced as new when torn (`limit_marks_use_stale_callers`). Each node now also reports the adjacent operations that
it has stored recently. `TestCallerThatIsFirstStoredDuringALimitIsMarked` failed without that.

What remains: an operation that has never called the limited service in a stored flow starts to, and the exporter drops that span unsent.
Nothing in the cluster can tell that trace from a whole one.

The retries of a limited service also block a Collector's queue for the other services in it, whose torn traces were then announced
(`limit_tears_other_service_unmarked`). This is a regression, since every record was marked before. The shipped agent now asks for
rejections instead. [A later fix](shared-queue-marks.md) covers other Collectors.

The filters have a fixed size. At 150,000 rejected traces a second on a node with 768 MiB, their false positives marked half of the
other records (`limited_flood_saturates_filters`). [A later fix](rejection-filters.md) raised that rate.

## Cost

Only while a limit rejects spans: one call to each node for each batch of records, a scan of the stored flows every 10 minutes for each
limited service, and up to 1/32 of the memory budget.

## Test

`TestLimitedServiceMarksOnlyTheRecordsThatItMayHaveCut` failed without the fix.
