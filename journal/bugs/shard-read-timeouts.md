# A slow read of a shard never finished

**Found by** a model tester (`large_flow_breaks_search`, `bulk_readers_abort_each_other`, `erasures_make_buckets_unreadable`).

**How it showed.** In a healthy cluster, every search got 503 after 30 buckets with one trace of 200,000 spans each. Two or three of 24 concurrent downloads were aborted.
With 6,400 erased users pending, no bucket could be read. The aborted downloads of the [target run](../target-run.md) probably had the same cause, which was logged only at debug level.

**Cause.** The timeout of an attempt, 2 s and then 4 s, detected a failed leader and also limited a page's time in the queue and its work. The next attempt began again, at the end of the queue.

## Fix

A leader runs each read as a job, which the attempts of one call share. After 1 s it answers that the job is pending, and whether that job or the queue before it has advanced.
Only that restarts the API's 8 s, so a hung read still fails. So does one that has started more than three times, which would otherwise report progress for ever before each failure.

| Further cause | Change |
|---|---|
| A search page ended only between segments of 1,024 additions, and every search read the unindexed ones. | A page ends after any trace, and a segment also ends with its bucket. Earlier releases read such segments. |
| Each attribute was hashed again for each erased value, and each shard parsed all erasures after each new one. | One pass over a trace finds the filters whose terms it has. Parsed filters are kept. |
| Each page and each response took its own turn beside the assembler. With the jobs alone, 24 downloads put the decisions 46 s behind, in a run that shared its cores with a compiler. | All reads of a node take turns as one background task. |
| The download that was admitted last held the read budget's only overdraft until its end. Two of three downloads of a bucket with 16 MiB traces were aborted at a budget of 1 GiB, also with the jobs. | A streaming read turns up to 48 MiB of overdraft into debt, which holds back only the reads that can still be refused. Its wait for memory has no timeout. |

Not built:
- A deadline inside each kind of page. It leaves out the wait in the queue, and smaller pages of records decompress the same blocks more often.
- One long call with separate probes. An earlier release would get no deadline for its pages, and a detoured call cannot be cancelled.

## A regression: debt blocked small reads

A model tester found (`one_download_blocks_small_reads`) that one download at 4 MiB/s made every other read of a node with 384 MiB get 503 after 8 s.
The debt counted against the capacity, so a new read neither fitted nor could take the overdraft. Debt is now counted apart: it denies new reads only the overdraft,
and the rest of the capacity stays usable. The bound on memory is the same. The test is `TestDebtLeavesTheRestOfTheCapacityToSmallReads`.

## Growth

Three nodes on a shared machine, one run each.

| Load | Result | Memory of a node |
|---|---|---|
| 45 traces of 200,000 spans | An equality takes 0.1 s or less. | |
| 450 such traces | An equality takes 0.4 s or less. A regular expression reads them all, in 33 and 60 s. | At most 320 MiB during that search |
| 24 downloads beside 800,000 spans/s, one core a node | 21 run and read 5.5 GiB in 90 s, and 3 get 503. The decisions lag by 2 to 3 s. | 0.9 to 1.1 GiB |
| 240 downloads | 21 run and read 5.6 GiB, and 219 get 503. The lag is the same. | The same |
| A bucket of 5,929 records with 0, 100 and 6,400 erased users | 4.8 to 5.0 s, 6.0 to 6.6 s, and 6.1 to 7.3 s | |

All downloads still visit the shards in one order, so one node is at 90% while the others are at 45%. The order is part of the API.

**Cost.** A goroutine and a timer for each queued read, and one more search segment for each shard and bucket. Reads get less CPU time on a busy node, and can exceed their budget by a further 48 MiB.
A change of leader still discards a job. Nodes of the previous release ignore `ReadID`, so their reads keep the old limit.

**Tests.** `TestEachOfManySlowReadsRunsOnceAndSucceeds`, `TestSlowReadStopsWhenItsCallerCancelsOrCrashes`, `TestReadThatHangsOrKeepsFailingMakesNoProgress`,
`TestOverduePagesEndAfterOneTraceAndTogetherEvaluateEachOnce`, `TestFewAdditionsAreIndexedOnceTheirBucketHasEnded`, `TestIndexEvaluatesOnlyTheFiltersWhoseValuesATraceHas`,
`TestIndexAgreesWithTheEvaluationOfEachFilter`, `TestAnyNumberOfReadsDelaysOtherBackgroundWorkLikeOneGoroutine` and `TestStreamingReadsAreNeverAbortedWhileOthersAreRefused`.
