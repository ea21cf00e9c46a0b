# `changes` named wrong causes for large flows

Found by an independent test of the clients. With a flow of 601 spans, the cause of a failure was the failing span's caller, and a known span was "new".

**Cause.** The features of new and known flows came from stored shapes, which end at 16 KiB. A truncated shape also passed for a whole structure.

**Fix.** The shape of a truncated new flow is rebuilt from its representative. A truncated known flow has features for its root and its omitted services
instead of its structure. If those show that it can matter, the request reads its representative too. A trace of over about 200,000 spans is read in parts,
which lack the calls between them. A flow whose cause depends on those gets no cause.

**Cost.** Such a request scans the baseline's shapes, and reads one representative for each truncated flow that has the root of a new flow, or omits a service
with a span or call that seems new. Before format version 5, every request with a new flow makes that scan.

**Tests.** `changes_cause_of_large_flow`, `TestCausesIncludeTheSpansThatShapesOmit` and `TestCausesCompareTheWholeStructureOfLargeFlows` failed before the fix.
`TestFlowThatExceedsOneShapeKeepsItsShiftAndGivesNoWrongCause` covers the parts.

## Regression: the reads had no bound

An independent tester stored 40 flows of 150,000 spans. `changes` then took 5 s instead of 0.1 s, and three requests delayed the node's other reads by up to 8 s.
A request now sums those flows' spans first, in one more scan. Above a million it reads none, and the flows that they could affect get no cause.
`TestCausesReadABoundedNumberOfBaselineSpans` failed without that. A new flow of over 200,000 spans gets no cause either, where it had a possibly wrong one.
