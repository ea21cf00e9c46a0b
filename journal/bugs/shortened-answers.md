# Partial answers were presented as whole

Found by independent tests of the read API.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `http10_response_cut_silently` | `dump` behind nginx exited 0 with 6% of a bucket. | A failed read closed its connection, which is the regular end of an HTTP/1.0 body. | The socket's linger time is zero until the handler has returned, so a failure or a kill resets it. Refusing HTTP/1.0 would have broken every default nginx. |
| `expired_range_reads_as_empty` | `changes` listed every flow as new against an expired baseline, and `late` reported no late span. | Neither compared its range with the retained one. | A range that is not retained is 404. One that is retained in part is shortened, and the answer has its start. `changes` starts again if a bucket expires during the read. |
| `services_omits_silent_nodes` | A paused node's services had no traffic. | Errors were discarded. | The answer has `missing_nodes`. Failing would have taken the command away during the incidents for which it exists. |
| `lossy_bucket_reads_without_warning` | Lost flows were listed as vanished, without a warning. | Only the list of buckets read the loss. | `changes` has `may_have_lost_spans`, and the commands that select a bucket warn. |
| `explain_pending_after_expiry` | An expired representative was `pending`. | A closed window without a record counted as undecided. | It is compared with the expired range first. |
| `bucket_list_omits_lossy_gap` | After `declare-lost`, the buckets that had lost everything were not listed. | The list skips the empty buckets of a long gap in cluster time. | It keeps those that may have lost spans. The script remains as a test. |
| `bucket_list_exceeds_memory` | A list of 2.6 million buckets took 1.5 GiB. | The response was built in memory. | It is read and written 4,096 buckets at a time. |

The first version of the reset passed its unit test and failed the script: the node's own connection type hid `SetLinger`. The test now
uses that type.

A flow's history and the Jaeger routes also accept expired ranges. They list what is stored and conclude nothing from absence, so they
are unchanged.

Four leads from the same tests were confirmed by reading and fixed: `flows --max-count 0` was ignored, a time in the last bucket of
the year 9999 could not be encoded, `late` printed `>=` for a window below the cap, and `late --service` missed a name of over 256 bytes.
`TestMaxCountOfZeroSelectsNoFlow`, `TestOnlyWindowsAtTheLookbackArePrintedAsLowerBounds` and `TestLateSpansOfAServiceWithALongNameAreFound`
fail without those fixes.

## Cost

`changes` makes five more rounds of calls to the shards, and the list of buckets one.

## Tests

`TestReadsDoNotTakeExpiredBucketsForEmptyOnes`, `TestListOfServicesNamesTheNodesThatItLacks`, `TestExpiredTraceIsNotExplainedAsPending` and
`TestAbortedHTTP10ResponseEndsWithAReset` failed without the fixes. The scripts for the lossy bucket and the list of buckets remain as tests.
