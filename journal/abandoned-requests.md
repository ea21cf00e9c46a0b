# Abandoned requests

## Problem
On eight machines with one 40 s pause and one 30 s partition, 803,678 spans were reported late, of which about 102,000
were. During a partition, a client's requests stay in its send buffer. The client times out and retries elsewhere, but
cannot take the bytes back. TCP retransmits them with exponential backoff, up to tens of seconds after the partition has
healed, and the `RST_STREAM` or FIN arrives behind them. The receiver appended each request as soon as it was complete.

## Options
| Option | Result |
|---|---|
| Refuse everything for 2 s after the process was paused (the previous code) | It cannot see a partition, in which the process runs. It misses pauses under 5 s, and refuses fresh requests. Deleted. |
| Enforce `grpc-timeout` | Not enough by itself: the value is relative to the send time, so a request that is 50 s old has its full timeout. It does cover the wait for a scan. |
| Check for a reset or a close before the append | Not enough by itself: after a retransmission timeout the congestion window is one segment, so the cancellation arrives round trips after the request. |
| TCP keepalive with `TCP_USER_TIMEOUT` | It covers partitions longer than the timeout, but no pause, and nothing beyond a TCP proxy. |
| A PING round trip | It is exact and end to end, but only HTTP/2 has it. |

The first row was measured, below. The other rows are reasoning; only their combination was built.

## Choice
gRPC uses a PING. Its acknowledgement is queued behind every earlier cancellation, so a stream that is still open then was
not cancelled when the PING was sent. A request is handled while that send time is within the request's own timeout, and
otherwise waits for the next round trip. A request that arrives after half of that time adds a PING to the next response.
The cost is one read for each connection in 5 s, with the default timeout. The initial SETTINGS frame is the first probe.

HTTP/1.1 has one request on a connection, so the FIN follows its body directly. After a pause it is already in the socket,
where `POLLRDHUP` sees it. For partitions, keepalive resets the connection after 10 s. A client that half-closes its
connection cannot be told from one that has gone, and gets 503.

Both protocols check again between the scan and the append.

## Result
Five 2-core servers and one client machine, 40,000 gzip spans/s for 220 s with 0.2% of them late, a 10 s timeout and the
default window. One server was paused for 40 s, and another cut off for 30 s. Four clusters ran side by side, so both builds
met the same faults. Each cell is one verified run: `spans_late`, and the late spans in acknowledged requests.

| Client | 6669f42 | Now |
|---|---|---|
| gRPC, direct | 16,977 of 16,977 | 16,994 of 16,994 |
| HTTP, direct | 21,866 of 16,746 | 16,746 of 16,746 |
| gRPC, through a TCP proxy on the client's machine | 118,097 of 16,867 | 16,883 of 16,883 |
| HTTP, likewise | 77,519 of 16,917 | 17,390 of 16,895 |

I had expected the first row to fail. The generator sets `TCP_USER_TIMEOUT` for gRPC, so its kernel discards the stale bytes.
The proxy does not, like an exporter without keepalive. The excess in the last cell is the size of one request. I did not
find out whether it was in flight at the start of a fault, or overtook its FIN.
