# The cost of a large fleet

## Problem

With 20,000 services, a node did fewer spans per CPU-second than 43a59d3, and had gained 80 peer bytes a span and 160 MB of memory for an unknown reason.
The targets are 3 times 43a59d3 through agents and 2 times directly. **Both are missed: it is 0.82 to 0.86 times, and 0.68 to 0.81.**

## Result

`experiments/fleet-cost.sh` on an idle machine: three nodes with TLS on four cores, and 200,000 spans/s of `--profile target --flows 40000` without links, in buckets of 25 s.
The four loads ran side by side, three times, and all were verified. The first time had about three times the system time in every load.

| Build and input | µs a span | Peer bytes a span | Peak RSS of three nodes, MB |
|---|---|---|---|
| 43a59d3, zstd | 6.53, 4.46, 4.19 | 252, 208, 211 | 1,165, 1,112, 1,099 |
| Without these changes, agents | 8.49, 6.35, 6.20 | 267, 279, 281 | 1,897, 1,997, 2,013 |
| With them, agents | 7.57, 5.31, 5.08 | 205, 209, 208 | 1,477, 1,438, 1,441 |
| With them, zstd | 8.05, 6.55, 6.05 | 201, 246, 232 | 1,492, 1,465, 1,464 |

## Where the time goes

These are ns a span, from one profile of three nodes for each column, on a busy machine. A sample belongs to one stage, so socket calls count for their caller.
The first two columns ran side by side at 60,000 spans/s. The third had 150,000 spans/s and buckets of 75 s, from 110 s on, and only the first change below.

| Stage | Paid for each | 43a59d3, zstd | Now, zstd | Agents, later |
|---|---|---|---|---|
| Receiving and scanning | Span, request | 2,030 | 1,540 | 620 |
| Logs and indexes | Span, epoch | 710 | 690 | 360 |
| Assembly | Span | 210 | 250 | 270 |
| Traffic counts | Span; series of a report; new series | | 810 | 290 |
| Names of series and late services | New label | 350 | 440 | 160 |
| Claims and late counts | Flow or service of a report | 100 | 190 | 180 |
| Reading stored traces from logs | Request that has one | 260 | 630 | 580 |
| Storing | Stored span | 1,150 | 1,030 | 720 |
| Search index | Stored span | | 890 | 280 |
| Subset rule | Never-seen flow | | 580 | 270 |
| Raft and Pebble | Stored byte, command | 1,210 | 1,570 | 750 |
| Other peer transport | Byte | 750 | 670 | 340 |
| Garbage collection, scheduling, other | | 570 | 890 | 500 |
| All | | 7,340 | 10,160 | 5,320 |

Traffic counts, the search index and the subset rule are new, and are four fifths of the difference. Such a short run stores about a fifth of its traces, and the target under 2%,
so only the first three rows carry over to it as they are. With links, the search index was 22% of one profile, before it read traces in batches.

Of 1.5 GB of heap in the third column, the shards' traffic totals had 390 MB, Pebble 310, the nodes' tables of series 110, and cached indexes 85.

## Changes

Each was measured alone, side by side with its predecessor, on a busy machine whose totals varied by 10%.

| Change | Before | After |
|---|---|---|
| A holder answers with the names of a label, and caches them for the other nodes. Late counts take their services' names from the same table. | 10.3 µs and 352 peer bytes a span; 1,388 MB | 9.5 µs and 270 bytes; 1,233 MB. Not verified. |
| The shape index sorts its postings, instead of counting them in a map | 630 ms of a profile | 140 ms |
| A report's rows of late counts are read with one iterator | 110 ms | 80 ms, which is within the noise. Point lookups took 460 ms in the third column; that run was not repeated. |
| The shards' totals are in pages | 500 MB allocated by growth | Not measured alone |
| A report reads names only if its own samples need them | 18,800 requests read | 18,500: no gain. It stays because 16 reports could otherwise wait for 16 reads in turn. |

The first row is the unknown cause: every node fetched whole OTLP fragments, up to 64 MB at a time, for the name of each label that was new to it.
On 48 nodes a label is now read once for each holder that is asked, not 48 times. That was not run.
The pair for the second and third rows had 13% more CPU time in all with them, spread over stages that they do not touch.

## What failed, or was not built

| Option | Why |
|---|---|
| One call for names at a time on a holder, so that each label is read once | Built. Nodes have different rare labels in the same requests, and no longer shared those reads: 22,400 instead of 15,200. Calls now share reads, and skip a fragment whose labels have been cached meanwhile. |
| Fetching claims in batches as large as a backlog's | Built: 20,300 reads instead of 18,800. |
| Filling the cache of names during the scan | A lookup for each span with a rare name, forever, to save one read for each label. |
| Compressing literals in parts, so that a fragment needs only one | Inflating is a third of a read. Parts would cost bytes and a table each, in every request, and the log's size is a target too. |

## Open

- At 20 million spans/s on 48 nodes, I calculate 1.2 cores for reporting every series every 5 s, at 0.5 µs each, and 3.5 for reading requests. Neither has changed.
- A request is read about 1.2 times in the short runs, and 1.6 times in the long one.
- A representative is rebuilt and parsed for its shape, for the search index, and up to half of the time for service limits.
