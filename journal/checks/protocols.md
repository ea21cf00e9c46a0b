# Independent check of the protocol code

The HTTP/1.1 server, the gRPC loop, the agent's HTTP/2 client, the frame decoder and merging were read against RFC 9112 and 9113 and against
net/http. Runs on processes had three nodes on a busy machine, and the recorder of [the agent's check](agent.md), which detected a planted
change and a planted loss in each run that uses it. Rows marked * ran on d0283bc6, and the others on its ancestors of the same hour.

| Promise | Run | Result |
|---|---|---|
| A client of 43a59d3 keeps working * | 36 raw HTTP inputs, sent at once, byte by byte and half-closed, to both releases and an agent | Four faults of framing and two regressions. [Fixed](../bugs/http-framing.md). |
| The same for gRPC * | 23 scripts of frames: padding, continuations, resets, closed windows, table sizes and violations | Valid calls succeed. 43a59d3 answers those only after a PING, so only its errors were compared. |
| Bodies end where net/http ends them | `TestAcceptedBodiesEqualThoseOfNetHTTP`, 1,000 edited pipelines | Trailers differed. Fixed. |
| Proxies and real clients * | nginx with a GOAWAY after 50 calls, HAProxy and the Collector, each also before an agent. curl with six sets of options. | No violation in 5,000 requests |
| SDKs lose nothing * | Go and JavaScript on every protocol, with a pause and a kill. The case of a frozen gRPC client. | 10,000 of 10,000 spans, and the frozen client's |
| No request gets another's answer or body | A build with `-race`. 6,600 marked requests with pipelining, resets, half-closes, cancellations and paused followers. | No violation, race or leaked memory charge |
| No request gets another's rights, and rights end with a rotation | Valid, wrong and absent tokens on one connection. A new `clients.yaml` under open connections. | Exact. Tokens and certificates ended within 2.1 s. |
| A client that does not read harms no other | 200 connections that send PINGs for 12 s | The node grew by 88 MB, and 43a59d3 by 19 to 32. It now reads nothing while output is queued: 21 MB. |
| A bad frame gets a clear error | 3,000 edited frames, 105 that expand to as much as 100 MiB or list 60,000 entries, and padded and oversized ones, beside healthy clients | No failure of those. The node's peak RSS was 172 MB. |
| Endless templates harm no other client | 3,000 frames with 30,000 distinct shapes of 7 kB | Dictionaries took 39 MB. Beyond its quota a frame is rebuilt and accepted, so there is no error. |
| What is acknowledged decodes, with the summaries of its spans | In process, 1.26 million edited frames of generated and captured spans, of which 248,000 were summarized | No difference and no panic |
| Spans are stored unchanged | 12,500 spans of the Go and JavaScript SDKs through an agent | Equal as JSON on a cluster, and byte for byte in process |
| No card number leaves in a template or a literal | 75,000 requests in process, whose decompressed frames were searched. 182,000 spans on a cluster. | None |
| Merging changes no outcome * | Six limited names, malformed requests and invalid spans among about 2,200 merged requests | Equal to the direct outcomes |
| Attempts and arrival bounds hold with merging * | 4,200 requests, with pauses of 1 to 14 s, a kill, a stop and a pause of all nodes | No violation |

[Requests in loops](../request-loop.md#own-code-against-libraries) compares the own code with the libraries.

These differences from 43a59d3 remain. An HTTP/1.0 connection always closes. An unknown `Transfer-Encoding` gets 400 instead of 501.
`100 Continue` also precedes an empty body and the 403 for a foreign host. The gRPC port ignores a header name with capitals, and data after the end of a
stream. Neither release has CORS or HTTP/2 on the HTTP port, and both treat a half-closed connection as abandoned.

A merged call lasts until its last member's deadline, so it can start an attempt after another member has got `DEADLINE_EXCEEDED`. The bound
of each attempt still holds, and the runs had no arrival later than that bound after an answer.

The changed tests of `ingest`, `priority`, the dictionaries and the agent's pool and spool were read, and follow the new interfaces and thresholds.
`TestNoRequestFailsOrTakesASecond...` allows a later return to the agent's zone, which docs/agent.md states. The former versions of
`frame/fuzz_test.go` and of the batcher's tests were not compared.

Not checked: the Python and Java SDKs, Envoy, the expiry of a certificate or a new authority under an open connection, merging with a spool or an
automatic limit, a full store of dictionaries, systems other than Linux, and the assembly of the matcher by itself.
