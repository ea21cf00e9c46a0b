# An interrupted upload got 400, and `error=true` depended on other spans

**Found by** an independent test of the clients. Each test failed without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client that closed its sending half inside an OTLP/HTTP body got the permanent status 400. | The read error counted as malformed input. | The request is abandoned, and gets 503. | `TestInterruptedUploadGetsARetryableStatus` |
| The Jaeger search found a span with the attribute `error=true` only if another span of its trace had failed. | Flows were selected by status, and spans also by that attribute. | Spans need the status too, as documented. | `TestErrorConditionMatchesOnlyTheStatus` |

**Cost.** None.
