# Ambiguous framing on the OTLP/HTTP port

A comparison with RFC 9112 and net/http found four faults. `httpserver/framing_test.go` failed for them before the fix.

| Input | Behaviour | Now |
|---|---|---|
| HTTP/1.0 with `Transfer-Encoding: chunked` | `http.ReadRequest` ignores the header, so an empty body got 200 and the spans were lost. | 400 |
| Both `Transfer-Encoding` and `Content-Length` | The connection stayed open, although a proxy may locate the next request elsewhere. | 400, and the connection ends |
| Any lines after the last chunk, also with a bare LF | They were skipped as trailers, even if they were the head of the next request. | Each must be a field that ends with CRLF. |
| A refused request with `Expect: 100-continue`, whose client sends the body anyway | The connection was reset after 0.5 s, so a client that reads only after writing saw no response. | The body is discarded first. |

The first three are also in `43a59d3`, the third with a bare LF. Two more answers differed from that release, and are restored: 200 for
`OPTIONS *`, which is a health check of load balancers, and 400 for HTTP/1.1 without `Host`.
