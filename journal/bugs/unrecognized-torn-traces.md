# Shared span IDs, name rules and proxies hid torn traces

**Found by** independent testers, with scripts for the first four and from reading the code for the last two. Each showed as torn
traces that were announced as new flows.

**Cause.** The searches assumed that a torn trace's shape is a subgraph of the stored one. The loss of a span can also move another,
add or remove an ignored one, or expose one that was truncated, and rules change names. The detection of blocked queues took a connection for a client.

| Find | Fix | Test |
|---|---|---|
| `shared_span_id_fragment_announced`: a span whose lost parent shared an ID got another parent. | Fragments are compared by labels alone. Like the fingerprint, a shape keeps an ignored span that shares its ID. | `TestTraceWithoutAnySpansIsAFragmentUnderAnyRules` |
| `limit_misses_ignored_caller`: the caller left the shape. The [search for a blocked Collector](backoff-marks.md) already made the script pass, but not other clients. | The ancestors of an ignored caller count. | `TestLimitMarksCallersThatALaterRuleIgnoresOrRenames` |
| `limit_misses_callee_outside_shape`: the callee was ignored, truncated, renamed or a root. | Roots count as callees, names are translated between rules, and a flow's top span stands for its omitted ones. | The same, and `TestTraceWithoutSpansOfAServiceIsRecognizedUnderAnyRules` |
| `proxy_hides_blocked_queue`: another client's span on the proxy's connection ended the block. | The search for fragments continues after such a span. | `TestHealthyClientOnTheConnectionOfAProxyHidesNoBlockedQueue` |
| A node that stored nothing between two rejection periods kept its old search. | A gap in the periods discards the search. | `TestCallerThatIsFirstStoredBetweenTwoRejectionPeriodsIsMarked` |
| A retry on a new connection counted as a first request, so its marks ended with the limit. | A refusal during an ongoing rejection period counts as a retry. | `TestBackoffIsMarkedAfterAReconnectionJustBeforeTheLimitEnds` |

Judging each service of a connection by its own last span was rejected. A healthy gateway's infrequent services would count as limited.

## Cost

- During a silence, a flow that rearranges some spans of a stored one is marked too.
- A Collector's refusal starts the search for fragments for 45 s even if it keeps delivering.
- During a limit, flows that start like a truncated one are marked. If the limited service is the root of a truncated flow, so is every
  flow without a root, which includes those with an external parent.
- With several refused clients, marks outlast the limit by up to 45 s.

## Not covered

- A server span without a parent ID that shares the ID of a truncated span becomes a root that no stored shape has.
  [A later fix](truncated-shapes.md) covers it.
- Shapes that were stored before this change lack their ignored leaves with shared IDs. This is [still open](idle-gateways-and-renamed-orphans.md#still-open).
