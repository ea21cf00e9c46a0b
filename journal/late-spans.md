# Late errors, the lasting warning, and late spans of many services

## The warning on a stored trace

Assembly knew that a trace had late spans only for as long as it remembered the trace, so the warning disappeared after
`lookback`. The registry has to keep it. None of the rejected options was built.

| Option | Cost | Reason |
|---|---|---|
| Store the key of every late trace | 87 GB on each of three replicas for 1% of Finchline's traces over a week | It grows with the traffic, and most under overload. |
| Send each late trace to the shard of its fingerprint, which keeps it if it is the representative | One Raft entry's share for each late trace | Linked traces are in other shards, and can be stored after their late span. |
| Let every shard scan the late traces, as it scans link targets | Shards times late traces | A trace that is stored later needs a second path. |
| **Kept:** a shard's leader asks about each stored trace once | One table lookup for each stored trace, and a Raft command only if one is late | |

The first late span of a window arrives before `2 * window + lookback` after its start, and assembly forgets the window when
the cursor is `window + lookback` past that start. These are the same moment, since the cursor trails the arrivals by a window.
So the worker asks exactly then, and holds back the cursor that its node reports until the marks are committed. That also
makes the metadata's cursor its durable progress: a new leader starts from it, and an idle shard commits nothing.

The source of a link that waits for a nearer window can join a group after that moment, and at first got no mark. It is in a
provisional group of the same shard until then, so the worker now asks about those members too.

## Many services

Three requests with 15,000 service names each stopped decisions for good. Names are not in the summaries, so a report looked
them up in an index, through a cache that was emptied at 4,096 entries. Each late service then read a list of 15,000 again,
and the report's timeout discarded the work. A report now reads each index at most once, whatever the cache holds, and
only its submission has a timeout.

## The audit of assembly

| Finding | Change |
|---|---|
| The services of one partition and interval had no bound, and became one Raft command. | 65,536, then `(other services)` |
| An epoch with one in-window run was kept whole for a window. One constant trace ID at 200,000 spans/s thus held a calculated 200 MB of late runs. | If most runs are late, only the others are copied. |
| A lookup of the links to one trace read all links to a hub in the same partition, under the engine's lock and without a continuation. | A page ends after a million skipped links. |
| `status` said that a delay "ends by itself", and named no stage. | It names the slowest stage and its node, and a stall. |
| Closing one trace takes 120 bytes for each of its spans, and does not yield. | None. The memory is reserved in advance, so [the service is limited](../docs/service-limits.md) first. |

With one constant trace ID at 200,000 spans/s on three local nodes, that service was limited after 2.6 million spans. The
owner's RSS peaked at about 515 MB, the decision lag stayed normal, and no request of the other 5,000 spans/s was refused
(one unverified run).

I first gave the simulation's small build a page of two skipped links. That made link groups so slow in virtual time that one
seed in a hundred missed the deadline, which looked like a fault of the checkpoints that I was testing.
