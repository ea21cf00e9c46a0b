# Totals that decreased, and abandoned requests

## `spans_accepted` and `requests_refused` decreased

The [independent check](../independent-check.md) saw drops of 41,000 to 950,000 spans after crashes and partitions.

**Cause.** `/stats` added values that were only in memory: those that it polled from the members, and those of the leader's latest
heartbeats. The next answer lacked them if that process had failed.

**Fix.** The node polls first and sends the values to the leader, which answers with committed totals only.

**Test.** `metadata.TestTotalsNeverDecrease`, with a crash, a partition and a power loss.

**Cost.** One metadata commit for each `/stats` request that finds new counts. A large cluster publishes it with the next version.
Totals can still decrease while an earlier release leads the metadata group or answers the request.

## Abandoned HTTP requests count as late (open)

A developer [measured](../abandoned-requests.md#result) 17,390 late spans for 16,895 through a TCP proxy, an excess of one request.

No receiver can prevent that. If a fault begins between the append and the response, the request is saved, and its client retries.
If a proxy delivers the body before the client's FIN, the node has received the same bytes as from a waiting client, which
it must serve. HTTP/1.1 has no message that a client must answer, as gRPC has PING, and a delay before each append covers
only FINs that are at most that late. Either way two deliveries are saved, and `spans_late` counts deliveries.
Counting distinct spans instead would break its exactness without faults, where a repeated delivery counts.

docs/ingest.md claimed that such a request is never saved, and now states the limit.
`abandoned_request_counts_as_late` shows it with a proxy that delays the FIN.
