# A limit tore the traces of other services in a Collector's queue

**Found by** an independent test of the connectors. In `limit_tears_other_service_unmarked`, the retries for a limited service held back
another service's spans, and the torn traces were announced as new flows. It was a regression of [the narrower marks](limited-service-marks.md).

## Cause

The marks assumed that only the limited service loses spans.

## Fix

A node remembers the services of each connection. When one is refused repeatedly and delivers no timely span of another service,
those services get rejection periods too, so their flows and those of their callers are marked. A proxy that keeps delivering marks nothing.
A blocked client that reconnects sends only retries. So the node also uses the service's last shared connection, and the metadata
keeps the names for the other nodes until the rejections end.

Answering such a client with `partial_success` would unblock it, but a request with only a limited service is specified to be retryable.

## What remains

No node can name a service that it has never seen next to the limited one, such as one that first sends to a queue that is already
blocked. That client looks like the limited service's own SDK, and marking every record for it is the bug that the narrower marks fixed.
`TestServiceThatFirstSendsToABlockedQueueHasItsCallersMarked` is expected to fail. From reading, a trace is also unmarked if its span
is queued so late in its window that the window closes before the block is detected. [A later fix](backoff-marks.md) covers both for Collectors.

## Cost

A lock and a map lookup for each change of service in a request, and up to 65 names for a connection. Each queued service costs
a scan of the stored flows, as a limited one does. A blocked queue with over 64 services marks every record. Once a service is listed,
any blocked client of the limited service keeps its flows marked. A shared connection that is merely idle counts as blocked.

## Tests

`TestServiceBehindALimitedOneInAQueueHasItsCallersMarked` failed without the fix. `TestConnectionThatDeliversBetweenRefusalsMarksNoOtherService`,
`TestQueueIsBlockedWhileItDeliversOnlyDelayedSpans` and `TestServicesOfAQueueTakeBoundedMemory` check the bounds.
