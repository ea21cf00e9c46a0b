# The estimate of the owed bytes is wrong in both directions

**Found by** a model tester, after [the reservation](../owed-store-space.md) was added.

## Too high: a burst that fits (`burst_that_fits_loses_spans`)

**How it showed.** A quiet cluster with budgets of 512 MiB got 300 MiB of one known flow. The service was limited with the fullest disk at 33%, and 1,100 requests were partly rejected, which no client retries.
The previous release accepted everything and peaked at 46%.

**Cause.** The term for unknown traffic owed 277 MiB for records of 1 MiB, and `LogFill`, which starts limits, counted that reservation as used.

**Fix.** `LogFill` ignores the reservation, so an estimate never rejects a span permanently. The same run then has no rejection, and 16 of 3,100 requests get a retryable 503.
The test is `TestOwedBytesDoNotRaiseTheLogFill`.

**Still open.** The node refuses such a burst retryably from 40% of its budget, and other services with it (`TestBurstOfOneFlowThatFitsIsNotRefused`).
Until its first window is decided, the burst cannot be told from one of recombined flows. Reserving that term only on the file system would end the refusals where the volume is larger than the budget,
but an ordinary first burst of new flows would then exceed the budget. It also needs a second estimate in the metadata, and was not built.

## Too low: recombined labels (`default_budget_deadlocks_storing`, open)

**How it showed.** Nodes on file systems of 512 MiB with the default budget were busy with 66 flows, and then got 136 MiB of new flows that recombined their span names.
Storing stopped beside 325 MiB of logs, and every request got 503 until an operator freed space. The previous release deadlocks too.

**Cause.** No label is new, so the estimate was 32 MiB. Storing may then exceed the budget, but the default budget is 90% of the file system, which leaves almost nothing for that.

**Not fixed.** Requests could always leave the rest of the store's budget free on the file system. With the default budget, that halves the space for logs of every cluster, however little it stores.
The test is `TestUnforeseenRecordsAreStoredUnderTheDefaultDiskBudget`.
