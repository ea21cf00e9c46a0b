# One window of a reused trace ID hid the others

**Found by** model testers, with scripts on real processes and in recorded histories.

| Symptom | Cause | Fix |
|---|---|---|
| `explain` omitted an archived window if the ID had a stored or recent one. So did `trace --late` with its late spans. | Each route stopped at the first source that had any window. | Both always search the archive. |
| `trace --time` printed a stored window of minutes earlier. | It took the earliest stored window within ten minutes. | `recovery.FindNearestStart` compares the stored, recent and archived windows. |
| A recoverable trace got 404 for tens of milliseconds. | The read took only the oldest window that the owner listed, which had just been released. | It goes on with the next one. |
| `explain` panicked for an archived trace whose bucket had expired. | Its status was `repeat`, for which the CLI prints the first record. | It has the new status `archived`, and the CLI checks for a record. |

**Cost.** `explain` and the late spans of a recent trace now make two small reads for each minute of the archive. If that fails or takes 4 s, the answer has what
the nodes know, and says so. Failing the request instead would have made an outage of the archive break every waterfall. A hint within
half a lookback of a known window needs no search, because two windows are at least `window + lookback` apart.

**Tests.** `TestEveryRouteFindsTheStoredArchivedAndRecentWindowsOfAnID`, `TestReleaseOfAWindowDoesNotHideTheNextOne`, `TestNarrowedSearchesFindTheNearestWindowInAnyOrder` and
`TestExplanationOfAWindowWithoutRecordsHasItsSummary`.

## A regression of the nearest window

A model tester saw 503 for a stored trace with an imprecise `time` while the archive was down, because a nearer window could have been there. The release answered. Now a window within ten minutes
of `time` is returned if the archive fails or takes 4 s, as the release did. The cost: during an outage, a reused ID can give a window that is not the nearest, which only `Flowdedup-Window-Start` shows.
`TestStoredTraceIsReadByAnImpreciseTimeWhileTheArchiveIsDown` has the case.
