# A limited flood saturated the filters of rejected traces

**Found by** an independent stress test. In `limited_flood_saturates_filters`, a node with 768 MiB rejected 150,000 traces a second,
and about 20 of 38 flows of an unrelated service got `may_be_partial`.

## Cause

A node started a new Bloom filter only by time, so one was saturated while most of the budget was unused.

## Fix

A full filter now gets a successor, after at least its share of the time for which filters are kept. The budget is twice as large.
The script then marked 1 of 38 flows. `TestRejectedTracesUseTheWholeFilterBudget` measured 37% of false positives without the fix.

## What remains

The filters hold 200,000 traces a second for each GiB, up to 4 GiB. At twice that rate they mark 21% of the other records, so
`TestRejectedTracesBeyondTheFilterBudgetMarkFewOthers` is expected to fail. No fixed memory can hold every rate, and filters on disk
were not built. Omitting the traces whose root was rejected was considered, but would leave a cut trace with two roots unmarked.

## Cost

While spans are rejected, up to 1/32 of the memory budget instead of 1/64.
