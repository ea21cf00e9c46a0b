# `erase status` said `complete` while log files had the values

**Found by** a model tester, who paused a node from before an erasure until it was due. A second tester saw a deleted log return after a power loss.

**Cause.** The status judges logs by the epochs in their names. A released log is reused for a later epoch, and keeps its old content at its end. A node with outdated
metadata recycled logs that it should have deleted, and the content then moved from epoch to epoch. Spare files were not reported at all. The deletion of a log was not synced.

**Fix.** Erased spans stay in files whose names have an epoch before the erasure's `WrittenBefore`, whatever the node knows:

- A spare file keeps its epoch in its name, and the status counts every file that can have spans.
- It is reused only by an epoch within `2 * window + lookback` of the metadata that released it. An erasure which that metadata lacks has a later `WrittenBefore`.
  This replaces the deletion of spare files during an erasure, a phase that a paused node could miss.
- A node syncs each directory that it has listed for the status, so a file that the report lacks stays deleted.

The same branch skipped the record of released logs that the resending of orphans needs, for the logs that an erasure deleted. It no longer does.

**What failed.** The first name had the serial number in place of the stream. The inspection of a sealed stream would have taken such a file for one of its epochs.

**Cost.** A comparison for each new file, and a few directory syncs on each node for each `erase status`.

**Tests.** `TestOutdatedMetadataPassesNoSpanToAnEpochAfterAnUnknownErasure`, `TestSpareLogKeepsItsEpochAndIsReusedOnlyBeforeItsLimit` and `TestDiskReportSurvivesAPowerLoss`.
