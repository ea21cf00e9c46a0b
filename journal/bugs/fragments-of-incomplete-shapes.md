# A fragment of an incomplete shape was announced as a new flow

**Found by** an independent test of the core.

**How it showed.** A request always passed a proxy that exports no span, so its whole trace had an orphan. During a silence, the part above that proxy was new and unmarked.

**Cause.** The search for fragments, and that for the callers of a limited service, read only announced flows.

**Fix.** Both read incomplete shapes too.

**Test.** Both cases of `TestFragmentOfAnIncompleteShapeIsMarked` failed without the fix.

**Cost.** The searches read more shapes, and a real flow that is part of an incomplete shape is hidden during a silence like any other subflow.

## Regression: a trace of many roots hid every new flow

An independent tester stored 1,000 roots of 200 services under one trace ID. Its truncated shape could omit any root, so every new flow was its fragment in each
later silence. The search now disregards a truncated shape with several roots, which is no single request. `TestTruncatedTraceOfManyRootsHidesNoFlowDuringASilence`
failed without that.

## Open: a torn copy hides its own flow

The same tester found that under `max_sibling_count`, a whole flow counts as a fragment of its torn copy, which merges fewer siblings
(`TestFlowWithMergedSiblingsIsNoFragmentOfItsOwnTornCopy`, an expected failure).

9d4ab34 required an operation that the flow lacks. Another tester then had a torn trace announced that lacked an orphan of a repeated operation. That is worse, so the
rule was undone. `TestFlowWithoutAnOrphanOfARepeatedOperationIsAFragment` fails with it.
