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

A second attempt measured other filters in the same 256 KiB. The test's rate is 3,200 traces a second, and its limit 5%.

| Filter | 1,600/s | 2,400/s | 3,200/s | 6,400/s |
|---|---|---|---|---|
| 4 bits in one word (kept) | 4.8% | 11% | 21% | 73% |
| 4 bits in each of two words | 1.4% | 6.0% | 19% | 93% |
| 6 independent bits | 1.3% | 4.7% | 15% | 81% |
| The same, in 4 filters instead of 8 | 0.9% | 4.6% | 13% | 73% |
| The same, in 16 filters | 2.7% | 8.3% | 25% | 96% |

None passes. The best moves the threshold by half, for six cache misses per rejected trace instead of one, so it was not adopted.
Any filter needs 4.3 bits per trace for 5%, which ends at 7,400 traces a second here. Only exact IDs on disk would hold every rate.
They would take 8 bytes per trace from a disk whose shortage can be the limit's cause, and turn disk faults into unmarked torn traces
unless they had checksums. The present error only delays announcements.

## Cost

While spans are rejected, up to 1/32 of the memory budget instead of 1/64.
