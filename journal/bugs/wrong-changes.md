# `changes` gave wrong flows, causes and counts

Found by independent tests of the read API and of the web page.

| How it showed | Cause | Fix |
|---|---|---|
| After one crash, an old flow was new and a vanished one was missing (`changes_ignores_marked_baseline`). | Only an unmarked record put a flow into the baseline. | A marked one does too, once the flow has had an unmarked record. A flow with only marked records no longer makes its spans known. |
| A healthy new span was named as the cause of a failure. | Failures and new spans competed by their number of flows, and a new span hid a failure above it. | New spans are candidates only in a flow without such a failure. |
| A cause with 502 traces had 2 (`cause_counts_only_newest_bucket`). | Only each flow's newest record was counted. | Every record of the range is. |
| A change of a tag's type was called a change of duration, and `diff` marked nothing (`changes_blames_duration_for_tag_type`). | Different flows can have equal shapes, and a known structure was taken for another duration band. | The band is compared. If the shapes are equal, both representatives are compared by the label hashes of flow identity. |
| `diff` found no flow to compare with if the failure came before the first success (`diff_misses_later_healthy_flow`). | It searched only before the flow's first bucket. | It also searches before the newest one. `TestFailureIsComparedWithALaterSuccess` failed without that. |
| A flow with an external parent was missing after a fragment with its fingerprint (`changes_omits_flow_after_fragment`). | The fragment's bucket counted as an unmarked record. | It counts like a marked one. `TestFlowWithAnExternalParentIsAChangeAfterAFragment` failed without that. |

## Cost

A full `changes` reads one record for each bucket of each of the first 2,000 new flows, and two representatives for each flow whose shape is known.

## Tests

`TestMarkedRecordOfAKnownFlowCountsForTheBaseline`, `TestCauseIsTheFailureAndCountsTheWholeRange` and
`TestCauseNamesASpanWhoseChangeTheShapeOmits` failed without the fixes.
