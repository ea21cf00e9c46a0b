# A soak, the new features with real SDKs, and their specifications

A model that wrote none of the code ran these on three shared cores, with real processes in a private network namespace and their data in memory. Times are provisional.

## The soak

Nine nodes of 3524faba in three zones had a memory budget of 384 MiB, a window of 10 s, buckets of 60 s, a lookback of 30 s and a directory as their archive. Consecutive runs of
`gen --verify --faults --keep-rules --pins --archive` sent 3,000 skewed spans/s with links through three agents, one of which had a spool and none of which masked. One fault at a time lasted up to 20 s:
a node or an agent was killed, stopped, paused or cut off, a node was emptied, or a zone was killed or cut off.

| | Result |
|---|---|
| Duration | 71 minutes, of which 56 had load. The others were the verifier's waits after five runs. The last had no links into the archive. |
| Spans; faults | 10.1 million; 123 |
| Violations | None. Every bucket was sealed within 23 s. |
| Peak RSS of a node | 158 MiB. The peak of each 10 minutes was 131 MiB at first, and then 142 to 156. |
| Peak RSS of an agent | 45 MiB, of a documented heap limit of 160 MiB |

No node ran for more than about 40 minutes, so this says little about a slow leak.

## Real SDKs

Eight Go and JavaScript processes sent over gRPC, HTTP and OTLP/JSON, directly with TLS and a token, and through two agents. A recorder outside the repository kept each
export's result, and compared names, parents, times, span attributes, events, status messages and links with what it read. Its comparison detected 7 of 7 planted errors.
Five nodes had a window of 4 s, a lookback of 15 s and an archive in SeaweedFS. One at a time was killed, paused, cut off or emptied, 20 times. The figures are for 7981ad8a. A further run on 0fed834c, without the last three rows, had no violation either.

| Promise | Run | Result |
|---|---|---|
| A settlement gets its archived repeats | 13,000 payments, and two traces that link to 10,000 and to 300 of the repeats | All had joined after 64 s, with the targets of their own links. |
| A trace is readable by ID | Reads 7 to 9 s after the acknowledgement, and 1,601 beyond the lookback | No difference |
| Keep rules and pins | 657 acknowledged failures, and 76 pins with a late span each | Each is stored whole, with its link's target. `matched` was 660 with the unconfirmed exports. |
| Search | 38 filters on 10,871 traces | No difference |
| The export has kept and archived traces | Through a Collector | All 10,871 |
| Masking, by the agents and by the nodes | Three spellings, in strings, arrays, an integer, events and status messages | Masked in every read. No file of a node or an agent has them. |
| Erasure | Two users and 20 IDs, most of them only in the archive when a link stored them | No route or later export has their values. After `complete`, no node's file has those users, while it has another. |
| The spool loses nothing | Three nodes and 9,394 acknowledged traces. Two stops of the cluster, 28 kills of agents, and a spool's disk that was full during the outages and the replays. | No loss. A full disk gave retryable refusals. |
| Links wait for a stopped S3; objects expire | 46052215, three nodes, a retention of 200 s | Holds |
| A damaged object costs only its own traces | 3524faba, one truncated index | **Failed**, and [fixed](../bugs/truncated-s3-object.md) |

**Stored targets are expensive.** On 46052215, the settlement's 10,000 targets included about 700 stored traces, mostly kept failures. It joined each of their groups, which then
had its 10,000 links too. No answer was wrong, but five stores took 400 to 800 MiB each for 25,000 spans, links were at least 112 s behind, and the settlement was whole after 439 s.
Ten such groups spend a bucket's budget of lookups, so the others kept unresolved links. That is the known issue "Many links".

## Recorded histories

The recorder of [the earlier histories](histories.md), in its form without agents, derives windows, counts and groups from every attempt. It detected 43 of 43 planted errors.
It requires one verdict for each flow, but does not check whether that is `new` or `subset_of`.

| Run | Commit, spans, faults | Result |
|---|---|---|
| No fault | 7981ad8a, 58,000 | No violation and no mark |
| A rolling upgrade from 43a59d3, on five nodes | 2392579f, 283,000, 14 | No violation. Sealed within 42 s. The checker was changed to exempt the marked records of format version 5 from a verdict, as docs/operations.md does. |
| The default `window`, `bucket` and `lookback`, on six nodes | 7981ad8a, 414,000, 26 | No violation. Sealed within 33 s. |
| Three faults at once on seven nodes, with old and empty disks | eff71636, 150,000, 28 | No violation. Sealed within 51 s. |

## Specifications and sources

| Read against | Code | Finding |
|---|---|---|
| TraceQL: Tempo's grammar, lexer and evaluation at e206f3b2 | `filter`'s lexer, parser and comparisons | **Tempo gives `&&` and `\|\|` one precedence,** so `a \|\| b && c` means `(a \|\| b) && c` there. Here `&&` binds more tightly. The manual now says so. Absent values, mixed types, arrays and anchoring agree. |
| Tempo's messages and metrics-generator | `query/tempo`; the names, bounds and exemplar label of the traffic metrics | They agree. |
| minio-go 7.4.1; published descriptions of S3's 403 | `objectstore`; the errors of `archive` and `archivelink` | [Three faults](../bugs/truncated-s3-object.md), fixed. A versioned bucket keeps expired objects, which the manual now says. |
| Prometheus's text format | `query/metrics`, with its gzip encoder | It agrees, and `promtool check metrics` accepts both scrapes. |
| OTLP's requirements of a server | The outcomes and responses of `ingest`, and the agent's spool | Two recommendations are not followed: the size limit is fixed, and a 400 has no `BadRequest` detail. |
| gRPC over HTTP/2 | Statuses, timeouts and responses of `grpcserver` and `grpcclient` | A request that expires before its append gets UNAVAILABLE instead of a reset. Otherwise they agree. |

The precedence was not changed. Tempo's manual does not state its own, and under it `a && b || c && d` would not mean what most readers expect.

## Changed tests

| Test | Finding |
|---|---|
| The verifier accepts rejected matches of a keep rule (85c5e4c9) | It follows docs/keeping.md. It applies only behind a bucket that is unsealed a minute after its end, the time from which the shard may reject them, and no caller with keep rules shortens `--deadline`. Counts stay exact. |
| `checkRendering` skips its size bound for data without a resource (a03b69ab) | That case had no assertion on its text. It now must equal the empty document. |
| The audit test accepts a repeated `POST /cluster` (c6dc2e83) | It accepted any further line. Now each must be that request. |
| The simulation gives links into the archive 10 minutes (3844defb) | That is the specification's limit. |

## Not checked

Amazon S3, S3 over TLS, multipart uploads, the OpenMetrics specification, Grafana, resource attributes other than `service.name` in the runs with SDKs, real disks, and high rates.
