# One refusal to a healthy Collector hid new subflows of all services

**Found by** an independent tester (`healthy_collector_hides_new_flows`), as a regression of the [fix for proxies](unrecognized-torn-traces.md).

**How it showed.** For 45 s after a limit refused one request of a Collector that kept delivering, every new flow that was part of a stored one
was only possibly partial, whichever client had sent it.

**Cause.** Each such connection was taken for a proxy's, with a blocked Collector of any services behind it. A
[truncated shape](truncated-shapes.md) widened the effect.

**Fix.** Any service counts only if the connection shows a proxy, by a forwarding header or by two user agents. Otherwise the node records the
services that it has received from that address, and the search marks only flows that lack a span of one of them. The address covers a proxy that
spreads one client over several connections.

Two designs were rejected without being built. Omitting the search would undo the fix for proxies. Exempting each service that has delivered since the refusal
would miss one that runs behind both a healthy and a blocked Collector.

**Tests.** `TestCollectorThatKeepsDeliveringHidesNoSubflowWithAllSpansOfItsServices` failed without the fix.
`TestServiceThatAProxyMayCarryHasItsCallersMarked` and `TestHealthyClientOnTheConnectionOfAProxyHidesNoBlockedQueue` check that the marks for proxies remain.

**Cost.** A node keeps about 32,768 more service names at most, and the metadata 64. One case loses its mark: a proxy adds no forwarding header, its connection
carries one user agent, and the refusing nodes have never received the delayed service from it. They then see exactly what a healthy Collector
sends. `TestServiceThatFirstSendsToABlockedQueueBehindAnUndetectedProxyHasItsCallersMarked` is expected to fail.

**Still open.** A real subflow that lacks a span of the Collector's own services is hidden (`TestCollectorThatKeepsDeliveringHidesNoSubflowOfItsOwnServices`). All subflows are if it has over 64 services, or is behind a detected proxy.
