# An ignore rule hid renamed orphans

**Found by** the developer of the fix for [renames](marks-after-renames.md).

**How it showed.** An unrelated limit hid `GET /users/{id}` with an external parent, after the ignore rule `^tcp\.`.

**Cause.** Any pattern except a whole name counted as matching the original name.

**Fix.** An anchored prefix is compared with the prefix that the rewriting rules keep.

**Tests.** `TestRewrittenOrphanIsNotTakenForAnIgnoredSpan` failed without the fix. `TestKeptPrefixStartsEveryOriginalName` checks that no needed mark is lost.

**Cost.** One more parse of an ignore rule for each renamed orphan that a limit may have caused.

## Two undone fixes

9d96f32 also changed two marks of shared queues. Both bugs are open, as the known issue "Shared queue".

| Change | Why it was undone |
|---|---|
| The marks of an unknown client's first backoff outlasted a limit by 7.5 s. | `TestRejectedSpansAreNeverSavedAndTheirTracesAreMarked` failed in 9 of 9 runs of that commit: a real new flow after the limit was not announced. |
| A blocked Collector inherited no list of over 64 services from an idle gateway. | If that gateway is the blocked one, only fragments of stored flows would be marked, and its other torn traces announced. |

## Still open

| Test | Why |
|---|---|
| `TestRewrittenOrphanIsNotTakenForAMatchOfAnUnanchoredPattern` | It needs the intersection of two regular expressions. |
| `TestFragmentOfAnOlderShapeWithoutItsIgnoredServerSpanIsRecognized` | The shape does not tell which leaf it lacks. Disregarding such leaves in every search would hide real flows permanently, while this gap ends when the flow recurs. |
