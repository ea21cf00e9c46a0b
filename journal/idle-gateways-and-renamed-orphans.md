# An idle gateway and an ignore rule hid flows, and a first backoff had no marks

**Found by** the developers of the fixes for [backoffs](backoff-marks.md) and [renames](marks-after-renames.md). Each test below failed without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every record was marked while a Collector was blocked and another gateway was idle. | The blocked connection inherited that gateway's incomplete list of services. | A Collector inherits no such list, because its search for fragments covers any service. | `TestIdleGatewayOfManyServicesHidesNoFlow` |
| A torn trace was announced if the limit ended before an unknown client's first retry. | Only a Collector was assumed to retry. | So is an unknown client with other services. | `TestFirstBackoffOfAnUnknownClientIsMarkedAfterTheLimitHasEnded` |
| An unrelated limit hid `GET /users/{id}` with an external parent after the ignore rule `^tcp\.`. | Any pattern except a whole name counted as matching the original name. | An anchored prefix is compared with the prefix that the rewriting rules keep. | `TestRewrittenOrphanIsNotTakenForAnIgnoredSpan` |

## Cost

- If a gateway of over 64 services is refused only on new connections, the fragments of stored flows are marked instead of every record.
- Marks for an unknown client's shared queue outlast a limit by up to 7.5 s.

## Still open

Each has a test that is expected to fail. The fixes below were considered and not built.

| Test | Why |
|---|---|
| `TestServiceThatFirstSendsToABlockedQueueHasItsCallersMarked`, `TestBlockedUnknownClientIsNotTakenForAGatewayOfManyServices` | An unknown client starts no search for fragments. One for each would let a limited service's own exporter hide subflows of all others. |
| `TestMarksOfABlockedQueueLastForABackoffOfAMinute` | No request shows the configured backoff, so a longer period only moves the gap. |
| `TestRewrittenOrphanIsNotTakenForAMatchOfAnUnanchoredPattern` | It needs the intersection of two regular expressions. |
| `TestFragmentOfAnOlderShapeWithoutItsIgnoredServerSpanIsRecognized` | The shape does not tell which leaf it lacks. Disregarding such leaves in every search would hide real flows permanently, while this gap ends when the flow recurs. |
