# Acknowledged spans exceeded the memory of a read

**Found by** independent tests, as [leads](leads-of-the-last-tests.md). With a budget below 2 to 5 GiB, a span with over 28 MiB of invalid UTF-8 got 503
on every route and was never exported. A span with 1.5 million events got 503 on the Jaeger routes, as did each search that examined it.

| Cause | Fix | Test |
|---|---|---|
| A read reserved six times a span's stored size, which is up to 192 MiB. A resource was in the input buffer, the context, the part and the divided part. | `partBuffer` reads fields directly into the part, and keeps the resource there. A part above 32 MiB is not divided. The reservation is twice the buffer plus 32 MiB. | `TestLargeSpanOfInvalidTextIsReadableWithASmallBudget`, `TestLargeSpanOrContextIsReadAndRenderedWithOneCopy` |
| The JSON of a span was built whole. | The encoder flushes between elements and within strings. | The same |
| The Jaeger routes decoded, converted and marshaled a span, at 450 bytes an event. | They encode and match the stored bytes directly. | `TestJaegerRouteReadsMillionsOfEventsWithASmallBudget`, `TestEveryRouteReturnsAllEventsOfALargeSpan` |
| From reading: a search added up the reservations for large spans in several shards. | One read holds one part above 1 MiB at a time. | `TestOneReadMayVisitTheLargestSpanInSeveralShards` |
| `dump` exceeded 1 MiB a line if the resource took over 98% of it. | The minimum size of a line's spans applies only if the resource and scope alone exceed the limit. | `TestLineExceedsItsLimitOnlyIfItsOneSpanDoes` |
| Found later by a developer: a Jaeger route copied the service name for each span with a shared ID or parent ID, so 3,000 spans under a name of 256 KiB got 503. | It copies each name once, which costs a map lookup for each such span. | `TestJaegerRouteReadsSharedIDsOfAServiceWithALongName` |

The export never decoded spans, so their number of fields does not matter. It now sends the annotated part instead of two further copies, and
keeps a large reservation while it sends. The limit of one read is back at 512 MiB from up to 1,280 MiB.

Three processes with budgets of 768 MiB returned a span on six routes, and exported it, with 64 MiB of invalid UTF-8 in an attribute, in the resource or in
the name, or with 10 million events. The last took the reading node to 151 MiB for 700 MiB of Jaeger JSON. The old and the new Jaeger
converter gave equal results for 4,000 random traces.

## Cost

- With a budget of 2 to 16 GiB, the lower limit can refuse other very large reads that the higher one allowed, as 9eec188 does.
- A trace of several parts is copied once more, and a small trace is normalized once more for its Jaeger processes. Neither was timed.
- `dump` can repeat a resource of almost 1 MiB for each span. A resource above 4 MiB is repeated for each 8 MiB of spans.
- The containers of a part above 8 MiB have padded length prefixes, which is valid protobuf.
- While a span of over 8 MiB is exported, the node's other shards may wait for its memory.
- A `service.name` of bytes is base64 in a Jaeger process, like any other tag. It was a list of numbers.

Computing a label still copies a service name or the value of a tag key three times, of which a read reserves one. Receiving and storing
such a span make the same copies ([small budgets](costly-requests.md#open)).
