# An erasure missed matches by late spans under faults of the archive, after an upgrade and after a broad erasure

**Found by** a model tester, with five scripts on real processes, in the [new search of late spans](erasure-selection.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A link stored an erased trace with its content. | An unreadable index counted as one without late spans. | A skipped index sets `MayHaveLateSpans` for the earlier windows of its group, so the link waits. | `TestLinkStoresNoErasedContentWhileTheIndexOfALateSpanIsUnreadable` |
| An erased trace was readable again after the archive had missed a period. | Each read repeated the match of a late span that waited for its upload beyond the lookback, and nothing recorded it. | The search also checks the periods that are not uploaded. | `TestErasedTraceStaysErasedIfTheArchiveMissesItsLateSpan` |
| With the first member cut off from the archive, no file was rewritten for an hour, and late matches stayed. | That member always searched the store. | The archive's coordinator does, which has access if any member has. | `TestErasureFinishesWhicheverNodeLacksTheArchive` |
| After one broad erasure, no later one recorded a late match for 7 days. | It had taken all 16,384 windows. | 4,096 more are reserved for the first 256 of each erasure. | `TestBroadErasureLeavesWindowsForLaterOnes` |
| After an upgrade, a pin dropped late spans, an erasure missed one, and hid another user's. | Format version 6 clamps the start in the late records of a long trace. | A start that is not after the previous record's arrival is clamped, because a window opens only after a pause. Reads replace it. | `TestLateRecordsWithClampedStartsKeepTheirWindows` |

## Options

- Treating every window before a missed period as selected needs no search, but would hide other users' archived traces.
- Starting the search of the logs at the archive's cursor does not work: the owners answer lookups only within the lookback. The search copies the checkpoints' records instead, as an upload does.
- Giving each erasure a share of the free windows would lower the limit for the first one, and still run out after a few.

## Costs

- While uploads trail the lookback, each erasure with a filter copies the pending periods' records to one node. That is not measured.
- With such an erasure, a link to a window before a damaged index of its group waits until that index expires.
- The metadata can have 20,480 windows instead of 16,384.

## Open

Each has a row in the [known issues](../../docs/known-issues.md). None of the remedies below was tried.

| Bug | Why it stays |
|---|---|
| A clamped start is repaired only while an earlier late record of the trace is readable. Without an archive, that is rarely so. | The record alone looks like one of a later window that has been released. It needs a mark, or the time of the upgrade. |
| A stored window from over an hour before the archive's start is not checked for archived late spans. It has no test of its own. | The search would read the archive for every retained window with late spans. |
| The late spans of a window that was gone before the erasure are omitted for every user. | Nothing is left to compare with the filter. |
| The windows are limited, and stay until their erasure is dropped. | They are in the metadata, which every node has. They belong in the shards. |
| While no node can read the archive, the rewriting waits for an hour. The release did not wait. | A shard records one number for a finished erasure, so it cannot rewrite the direct matches first. |
| `--dry-run` omits matches by unpinned late spans. | It would have to run both searches inside one request. |
| Adding 100 erasures with filters, one after the other, takes 308 s. It took 61 s before the search existed. | By the code, each request waits until its own moment is assembled and searched, so that the next read omits late matches. Returning earlier would give that up. Not profiled. |
