# A truncated shape hid unrelated flows, and missed a torn trace

**Found by** an independent tester (`healthy_collector_hides_new_flows`), and by the developer of [an earlier fix](unrecognized-torn-traces.md).

**How it showed.** One stored trace of 3,000 spans made the search for fragments hide 10 of 10 new flows of another service that had an external
parent. A limit of its root's service did the same. A torn trace whose root was an omitted server span without a parent ID was announced.

**Cause.** A shape had no information on the spans beyond its 16 KiB. The searches assumed that they can be any orphan, and no root.

**Fix.** From format version 5 on, a truncated shape lists the services of its omitted spans, and which of them may become a root. Both
searches use that list. It has services instead of labels, because those are few and no name rule changes them.

**Tests.** These failed without the fix: `TestTruncatedFlowMarksOnlyOrphansOfItsServices`, `TestTruncatedFlowMarksItsRootOnlyForALimitOfItsServices`,
`TestOmittedServicesBeyondTheSizeLimitAreRecognized` and `TestParentlessServerSpanBelowATruncationIsRecognized`.

**Cost.** Shapes have a third encoding. A truncated one grows by its services' names, at most 17 KiB. The search for fragments compares each
truncated flow with every candidate, which was not measured.

**Still open.** A shape of an earlier release has no list, and behaves as before until its flow recurs or expires
(`TestParentlessServerSpanBelowATruncationOfFormatVersion4IsRecognized`). Treating its omitted spans as possible roots would mark every new flow.
A shape that omits over 128 services still matches any orphan, and any root if a span of the unlisted services lacks a parent ID.
