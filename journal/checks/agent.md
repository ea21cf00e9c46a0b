# Independent check of the agent

A recorder outside of the repository kept each request and its answer, and compared the stored traces with them span by span. Every trace had a
unique flow. It detected a planted change and a planted loss in each run. All runs had three nodes on a busy machine, with a window of 4 s.
Results are for e6249731, which has frames, unless a row names another commit. "Both" means that build and nodes of 43a59d3.

| Promise | Run | Result |
|---|---|---|
| It answers as a node does | Both. 361 requests over gRPC and HTTP, with every compression, bad input and sizes up to 65 MiB, to a node, an agent and a spooling agent. | Equal codes, messages and counts |
| JSON as people save it | e355397e, 44 variants | 38 accepted. Five invalid documents got 400, and one invalid span a `partial_success`. |
| Only the cluster's outcome; `flowdedup-attempts`; the arrival bound | Both, about 7,000 requests each. Pauses of 1 to 14 s, a kill, a stop, and a pause of all nodes. | No violation |
| The same behind a TCP load balancer | Both, with TLS, certificates and tokens, unreachable learned addresses and broken connections | No violation. Four wrong credentials got retryable refusals. |
| SDKs lose nothing | Go and JavaScript over gRPC and HTTP, through an agent and directly. A pause, a kill, and a connection age of 0.2 s. | 10,000 of 10,000 spans |
| No loss by PING or GOAWAY | e355397e. A frozen client, and the Python SDK with 14,196 traces. | None |
| A limited service is refused or rejected exactly, and delays no other | Both, about 12,000 requests with fixed limits, also of several services | No violation |
| The same with an automatic limit | e355397e. One trace ID at 200,000 spans/s through the agent of a healthy service. | The flood was limited. The agent's memory budget refused 3 of 1,903 healthy requests, which the manual now states. |
| A backlog arrives whole, and refuses no other service | e355397e. Spools of 1.9 GB and 0.6 GB, for disks of 1.5 GiB and 256 MiB. | Exact counts and no refusal. 43a59d3 refused 515 requests with the smaller disks. |
| The same in a cluster's first seconds | e355397e, the smaller disks | Exact counts, but no limit, and 857 requests of others were refused. Known issue "Fast floods". |
| The spool loses nothing | 39 kills of agents, and 20 s without a cluster. A full tmpfs of 2 MiB, and a full `--spool-size`. | No loss. A quiet service was accepted beside a refused flood. |
| A request is saved whole | Kills at the first rename, with 300 services a request | c29dc332 delivered six requests in part. [Fixed](../bugs/agent-spool-and-messages.md). |
| A damaged or rejected file stays, and delays no other | 20 damaged files before 280 intact ones; 10 that a mock rejects | Each took a second on c29dc332. Fixed. |
| Card numbers are masked, and nothing else changes | 84 spellings in every field. About 300,000 spans of few templates with variable digits. | Tabs and several Unicode spaces and dashes were no separators. Fixed. Slashes and line breaks are none. |
| No card number is in a log, a metric, a message or the spool | Invalid and malformed requests | Messages about JSON quoted them, and two forms reached the spool. Fixed. |
| Memory is bounded | e355397e. Floods of 63 MiB requests without a cluster. | 183 to 381 MB. The manual's bound lacked the replayed request. Masking took 200 bytes a value, which is fixed. |

The verifier accepted a masked part of a longer number, and a number without an issuer's prefix. It now rejects both. It cannot tell whether an
endpoint masks, and it may not import the masker.

A limit is recognized by its message. One function writes that text for all limits, and both releases passed. A mistake would cost only a further attempt.

The replaced tests of limits follow the new rule: a limit starts at 90% of the logs, so the bounds of 85% and 90 s no longer apply.
Only the changed tests of the receivers and of automatic limits were read, not the deleted ones.

Not checked: a real power loss, partitions and slow links, DNS, a gRPC-aware proxy, the unit and the DaemonSet, and the bytes of unknown protobuf fields.
