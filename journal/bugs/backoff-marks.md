# The marks did not match the backoff of refused clients

**Found by** the developers of the [marks for shared queues](shared-queue-marks.md) (the first four), and by independent testers who read
that code (the others).

**Cause.** A node sees a client's refused request, but neither its queue nor its backoff. The marks ended before that backoff, started
after it, or guessed the wrong queue.

| How it showed | Fix | Test that failed without it |
|---|---|---|
| A window that closed just after a queue's first refusal was unmarked. | The frontier waits until it is known whether the queue is blocked, and the period starts at the refusal. | `TestWindowThatClosesJustAfterTheFirstRefusalIsMarked` |
| A service that first sent to a blocked Collector had its torn traces announced. | A blocked client with a Collector's user agent starts the [search for fragments](early-fragments.md). | `TestBlockedCollectorMarksFragmentsThatLackAServiceWhichItHasNeverSent` |
| The marks ended when the queue's node stopped. | At the end of any process, the leader extends the current periods by 45 s. | `TestMarksOfABlockedQueueOutlastItsNode` |
| They ended with a limit that was lifted before the first retry. | A Collector's first backoff counts in full. | `TestFirstBackoffOfACollectorIsMarkedAfterTheLimitHasEnded` |
| A healthy gateway of over 64 services was taken for the blocked client, so every record was marked. | A connection that keeps delivering does not count, and an SDK inherits no gateway's services. | `TestGatewayOfManyServicesThatKeepsDeliveringHidesNoFlow`, `TestBlockedSDKIsNotTakenForAGatewayOfManyServices` |
| A refusal under overload was marked for 4 s. | The period is the longest default backoff that the node's refusals can have caused. | `TestRefusalsAreMarkedForTheBackoffThatTheyCanHaveCaused` |
| A crash before the next heartbeat lost the 144 s for a full gRPC port. | The period is committed before the connection is closed. | `TestRefusedConnectionJustBeforeACrashMarksTheLongestBackoff` |

Another independent test showed the 4 s with a real Collector, at a full disk (`refusal_backoff_unmarked`) and at a full HTTP port
(`full_http_port_backoff_unmarked`). At least 37 of 60 torn traces were announced. Both scripts pass with the fix.

## Cost

- A first refusal on a shared connection delays decisions by up to an eighth of a window.
- While a Collector is blocked, new flows are announced at the end of their bucket, and parts of stored flows only after the block.
- Marks last up to 41 s longer after an overload, and 45 s longer after a restart during a limit.
- The first connection that a full port closes waits for one commit, and so does that port's next connection.

## Still open

Treating every blocked client as a Collector was rejected. Most are the limited service's own exporters, so a limit would again hide flows of
other services for as long as it lasts. A shared queue with another user agent therefore keeps two of the gaps.
`TestServiceThatFirstSendsToABlockedQueueHasItsCallersMarked` has such a client, and is still expected to fail, as is
`TestFirstBackoffOfAnUnknownClientIsMarkedAfterTheLimitHasEnded`. No request shows a configured backoff of over 45 s
(`TestMarksOfABlockedQueueLastForABackoffOfAMinute`).

A gateway that is idle while another Collector is blocked looks like that Collector before a reconnection
(`TestIdleGatewayOfManyServicesHidesNoFlow`). Their addresses do not distinguish them behind a balancer.
