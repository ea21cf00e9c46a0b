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
