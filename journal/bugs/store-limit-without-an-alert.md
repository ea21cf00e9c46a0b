# The store reached its limit without an alert

**Found by** an independent test of the operator's tools.

**How it showed.** With other files on the disk, every node refused spans at 26% of its budget.

**Cause.** The store may take half of the budget or of the usable space, whichever is less, as in the second release. The alert and the documents knew only the budget.

**Fix.** `FlowdedupDiskFilling` also fires at 40% of the usable space. The limit stays, because a compaction can need as much space again, and the documents now state it.

**Test.** A case in `alerts_test.yaml` failed without the fix.

**Cost.** None.
