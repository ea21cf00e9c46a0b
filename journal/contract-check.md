# Contract check

A model that wrote none of the server checked the specification against `flowdedup up` clusters (window 2 s, bucket 5 s,
lookback 10 s), with its own grpc-go and net/http client, before it read the server code. It then read `assembly`,
`materialize`, `registry`, `stream`, and the parts of `otlp` and `query` behind the specified endpoints. The machine was
shared and heavily loaded, and each scenario ran once or twice, so the times are not benchmarks.

## What held

| Area | Checked |
|---|---|
| Read API | Field names, types and times; five RFC 3339 spellings of `{start}`; empty, future, misaligned and expired buckets |
| Time | 144 spans around a window's edge on three nodes: 64 stored and 80 late, as their arrival headers say; a reappearing ID |
| Identity | Tag types, absent and empty values, sibling order and multiplicity, copies, shared span IDs, orphans |
| Captures | `send` with `--tag-keys ''` gives 188 + 108, 43 + 63 and 4 + 0 |
| Links | Both directions near `lookback`, growth after sealing, late, self and zero links, chains of 1,000 and 1,001, 5,000 links, both limits at their edges, one span with 1,000,000 links (sealed in 28 s) |
| Ingest | HTTP compressions, irregular JSON, invalid IDs, 63 and 65 MiB, nesting of 64 and 65, a chain of 200,000 spans |
| Faults | SIGKILL, SIGSTOP, an empty and an old disk, restart by `argv` after `up` ended, conflicting settings, 503 from every read with two nodes down |
| Two cores | The ingest and fault scenarios again; 32 closed-loop clients with a SIGKILL midway: 6.7 million spans in 25 s, no error, exact counts and groups |

## Defects fixed

**Stream reads had no byte bound.** A fetch was limited to 32,768 spans, and an index read to 16 epochs. A response
above the peer message limit of 1 GiB cannot be sent, and the reader retried the same request for ever. One trace of
18 spans of 58 MiB, a few megabytes with gzip, took the cluster past 8.5 GB within 10 s, where I ended it. I found the
index case by reading and did not reproduce it on a cluster.

| Option | Assessment |
|---|---|
| Put each span's size in its summary | Exact batches, but a format change that every span pays for |
| Return a prefix of the traces | Each later batch finds the right length again |
| Holders stop at 64 MiB, and the reader splits its request | Chosen. It is free for ordinary spans, and discards one bounded read for each split. |

That trace is now sealed 7 s after its window closes, and read back below 6.1 GB. So are 4,000 flows of 500 KB each, in 12 s.

**A stored trace was one peer message**, so one above 1 GiB would have made its bucket unreadable. Traces above 4 MiB
are read in parts. The 1 GiB trace then failed one of two reads at the timeout of 8 s, so each part now restarts it.

**`spans_accepted` lost the counts since a crashed node's last heartbeat:** 121 for 141 spans, below `traces_decided`.
It is now at least the registry's durable count of assembled spans.

A suspected defect was not one: `window + lookback` cannot reach assembly's limit of 6 days, because more than 1 h and
24 h are refused before a cluster is created.

Reordered, repeated and unknown protobuf fields and a parent of eight zero bytes had no cluster test. They have one now.

## Open

- One trace must fit in a node's memory several times. Removing that needs merging, shapes and JSON rendering
  over a stream of spans (since done: [large-traces.md](large-traces.md)).
- A link can join a farther window of its target as well as the nearest ([link-groups.md](link-groups.md)). With
  windows at 0 s and 15 s, links at 5 s and 10 s put all four traces in one group.
- A span is also rejected for a parent or link ID of the wrong length, and a request for a very large resource that many
  traces share. The specification names neither.
- `up` refuses fewer than three nodes.
