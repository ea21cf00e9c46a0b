# Reading a day, and then a week, of flows in 500 ms

## Problem

A day at default settings is 144 buckets of 40,000 flows: 5.76 million records. Search, new and vanished flows,
the nearest flow and the cardinality report all need the labels of every flow, and one bucket's spans alone are
349 MiB of JSON. No query can read spans, or more than about one bucket's worth of records.

## Design

- Each record stores a shape: its label tree, 207 bytes on average (`BenchmarkBuildAndEncode`, 31 to 37 µs on a
  busy machine). That is 1.5 CPU-seconds per bucket, against 4,800 for the bucket's spans at the target rate. This
  share is calculated; "The export's cost" below has a profile.
- Each flow has one row with its runs of buckets. Ranges are compared on those rows alone.
- A query over many buckets reads only each flow's newest record.
- Shards return pages and the API node filters. Filtering in the shards would save the transfer, but would put
  each new query into the registry's protocol. It was not built.

## Changes, in order

All timings are from three nodes on one 32-core AMD EPYC machine that other jobs kept at a load average of 50 to
400, with the 10.3 GiB store on tmpfs. Old and new were not run alternately, so only large differences mean much.

| Change | Query | Median before, ms | After |
|---|---|---|---|
| Packed records on the wire, batched count lookups, shapes read in block order (measured together) | Page of flows; Grafana services | 367; 1,305 | 126; 607 |
| Late counts summed in the shard, instead of one call per bucket | Late spans of all buckets | 2,045 | 232 |
| Cardinality effects cached by operation and tag, not by label (8 to 12 buckets) | Cardinality | 1,203 | 821 |
| Distinct names counted by sorting, not in one large set (8 buckets) | Cardinality, server CPU | 1,131 | 863 |
| Cache of each flow's newest sealed record, and 16 shards at a time instead of 8 | Grafana services; nearest flow | 607; 747 | 143; 181 |
| Search batches that span buckets (together with the cache) | Search without a match | 3,958 | 1,212 |

Wrong guess: that "newest record of each flow" costs about one bucket scan. With 8 buckets it took 1.0 CPU-seconds,
and with 144 it took 2.2. The 14,400 flows that occurred once lie in different blocks of every bucket, and each
costs up to three block decompressions. Their records are final, hence the cache. Storing the shape in the flow's row
would remove the cold cost too, but would rewrite it for every flow in every bucket.

## First result

`go run ./bench/reads`, 145 buckets, 9 requests each, load average 50 to 90. The last column repeats it with 3
requests each and all three nodes pinned to two shared cores.

| Query | Median ms | Max ms | Median on two cores |
|---|---|---|---|
| Status, stats, buckets, explain, history | 3 to 22 | 31 | 2 to 27 |
| Page of flows: sorted, filtered, text search | 132 to 245 | 280 | 212 to 402 |
| Changes | 114 to 123 | 215 | 200 to 342 |
| Nearest flow and difference | 181 | 785 (empty cache) | 1,121 (empty cache) |
| Cardinality | 317 | 490 | 553 |
| Late spans: 6 buckets, all | 43, 149 | 238 | 55, 432 |
| Grafana services, operations, search | 112 to 143 | 194 | 212 to 571 |
| Grafana dependencies | 284 | 345 | 607 |
| Grafana search by duration without a match: 6 buckets, all | 195, 1,212 | 1,452 | 421, 3,604 |
| Stream 40,000 flows (41 MiB) | 454 | 474 | 766 |
| Stream the whole bucket (349 MiB) | 2,552 | 4,852 | 5,814 |
| Trace by ID, 2,030 distinct | 5.2 (p99 12.9) | 20 | not run |

`timing.js`, from navigation with no cached script to layout, 9 loads each, load average 74:

| Page | Overview | Flows | Flow | Trace | Changes | Late | Cardinality |
|---|---|---|---|---|---|---|---|
| Median ms | 384 | 209 | 209 | 125 | 382 | 234 | 561 |
| Max ms | 525 | 315 | 620 | 134 | 432 | 273 | 628 |

The late page took 541 ms while it laid out all 1,400 services.

Three cases missed 500 ms: a node's first range query, a search that must read every candidate's spans for a day,
and the cardinality page.

## The misses

Old and new ran alternately on one store, three times each, with a restart before each run, at a load average of 41
to 91. Server CPU is the steadier figure. Changes in one row were measured together. earlier-benchmarks.md has all
current figures.

| Query | Change | Median ms before; after | Server CPU ms before; after |
|---|---|---|---|
| Search by duration, no match | Read only header and trace, match on one goroutine per shard, test durations before converting, grow batches 8 times | 1,015 1,048 1,046; 231 300 235 | 3,742 3,828 3,820; 974 984 960 |
| Search for an absent attribute | The same, where the duration test rejects nothing | 1,062 918 925; 356 376 320 | 3,476 3,314 3,586; 1,646 1,486 1,342 |
| A node's first nearest flow (slowest of 3 nodes, not the median) | Blocks through one iterator and buffer, no counts, flow rows sent as stored | 609 791 656; 451 405 390 | 2,717 2,043 2,693; 1,697 1,503 1,677 |
| List 40,000 flows | JSON without reflection | 554 400 398; 303 327 252 | 1,002 926 904; 718 722 660 |
| Cardinality | Causes indexed by hash, common values not appended again, no counts | 283 357 261; 285 316 260 | 808 778 664; 582 626 594 |

- **The cardinality changes saved CPU but no measurable time.** The page took 362 ms before and 340 after in two
  adjacent runs, so most of its earlier 561 ms was the machine's load. Parallel analyses with a merge were not built:
  each would repeat the tables of 1,400 services, and an idle node starts a query with two processors.
- **Wrong guess: batched block reads would fix the first query.** Alone they left it at 2,310 to 2,463 ms of CPU. Of the
  lookups, headers were 41%, counts 30% and shapes 29%. Only tie breaks and dependencies need counts. The price is that
  a node's first dependencies request no longer finds the cache filled by another query, and misses the target.
  The shape's location and the newest count in the flow row would remove both lookups, but change a disk format.
- **The histogram cannot prune a duration search.** It has root durations, and a child can outlast its root.
- **A fixed GOMAXPROCS of 21** gave 324 against 479 ms for cardinality and 405 against 611 for the search, in one run each
  at different loads. Not adopted, because the adaptive value saves CPU in ingest ([wake-ups](wake-ups.md)).
- The slowest listings (up to 731 ms) did not occur with `curl` (at most 225), so the benchmark's growing buffer is the
  likely cause.

## Streaming a bucket

`go run ./bench/reads --buckets 4 --only 'all repr' --repeats 7`, 348 MiB, with three nodes and the client on three cores.
Builds ran alternately on one store. Each row adds one change.

| Build | Median ms | Server CPU ms |
|---|---|---|
| Before | 1,891 1,681 1,887 | 4,137 3,927 4,104 |
| JSON in one pass, with strings tested eight bytes at a time | 1,821 1,819 1,799 | 3,614 3,611 3,703 |
| The traces of a page read in block order, through one buffer | 1,165 1,130 1,263 | 2,489 2,331 2,636 |

Wrong guess: that rendering was the bottleneck. `BenchmarkAppendJSON` went from 2,571, 2,103 and 1,761 ns a span to
1,117, 967 and 877, and the stream was no faster. Traces are packed by time and listed by fingerprint, so each 3 KB trace
cost a lookup and a 32 KiB block. 500 ms is still missed. A block is still decompressed once for each page that needs it,
and one goroutine renders.

Pages of 8 MiB from four shards at a time, with six goroutines rendering, then gave 837, 738 and 1,130 ms against 1,436,
1,174 and 1,028, and 2,308-2,596 ms of server CPU against 2,492-3,198. The two changes were measured together,
alternately, on five cores of a busy machine. On those, the CPU time alone nearly fills 500 ms.

## The export's cost

The first profile of `go run ./bench --window 5s` with the export on had 37.5 of 116.4 CPU-seconds in the export (one
run, on disk). Three runs on tmpfs after these changes had 2.4, 2.5 and 2.7.

| Cause | CPU-seconds | Change |
|---|---|---|
| Every trace was looked up in all 16 shards, each time with a new Pebble iterator | 27.5 | An addition says whether it is a representative, whose own membership is always the preferred one |
| Every span was decoded to add three resource attributes | 3.7, and the encoding | Only resources are rewritten, in the encoded form |
| A batch of 1 MiB was taken from a page of 2 MiB, and the rest read again | not measured alone | Batches of 2 MiB |

A linked trace still costs the lookup in every shard, and the benchmark has no links. One iterator for a batch's
sorted IDs is the next step. One more run was discarded because the shared disk filled up and the nodes refused requests.

## Other decisions

- **Cardinality by counterfactual.** Counting the flows that contain a service ranks `frontend-proxy` first in
  Elastic's capture (181 of 188), although its names cause 2. Hashing each flow again without the cause ranks
  `frontend` first (156). One rule per URL path predicted and gave 188 to 96 flows; one rule for all of a service's
  URL queries gives 39, so that is what the report suggests.
- **Export each trace once.** The shard's log has one entry per membership, so two linked representatives would
  each be sent twice. The export asks all shards for the memberships of a batch's linked traces and sends only
  the preferred one. The price is a delay of 2 s, and a wait for the cluster's cursor.
- **Rejected exports.** OTLP forbids retrying a 400, but a misconfigured proxy answers 400 to everything, and
  skipping would then discard the whole backlog. An empty request tells the two cases apart.

## Slower reads after e886078

The benchmarks showed range queries up to twice as slow at 65db3e0, and I suspected the block cache, which had shrunk
from 256 to 160 MiB. Both builds then got a store of 48 buckets, on five cores of a busy machine. **The newer one used the
same CPU time, but fewer cores.** Cells are median ms and server CPU ms of single runs, which vary by a third.

| Build | Nearest flow | Dependencies | List 40,000 flows |
|---|---|---|---|
| e886078 | 246, 953 | 458, 1,360 | 267, 547 |
| Before this change | 370, 940 | 662, 1,303 | 354, 557 |
| With a cache of 256 MiB | 377, 947 | 652, 1,403 | 436, 587 |
| With a third of the open files, as for a day's store | 408, 1,023 | 565, 1,063 | 294, 503 |
| With a fixed `GOMAXPROCS` of 3 | 284, 910 | 615, 1,587 | 316, 647 |

A cache of 75 MiB and reads that never yield to requests made no difference above the noise either. The listing has also
grown from 32 to 41 MiB.

A lightly loaded node runs on [one processor](scheduling.md), and left that mode after 300 ms, when most queries have
ended. A shard read of 1,024 rows now restores all processors at once. Three alternating runs on 16 cores of a dedicated
machine, with 20 buckets, in median ms:

| Query | d3790bf | cc86410 |
|---|---|---|
| Page of flows | 88, 138, 99 | 107, 80, 61 |
| Nearest flow | 232, 311, 338 | 167, 274, 235 |
| Changes | 54, 80, 88 | 44, 56, 52 |
| Cardinality | 200, 309, 235 | 308, 244, 234 |
| Dependencies | 427, 512, 515 | 557, 517, 455 |
| List 40,000 flows | 251, 415, 404 | 362, 294, 295 |
| Stream a bucket | 736, 996, 762 | 641, 618, 565 |

The host withheld 107 CPU-seconds from the first new run and none from the first old one. The other pairs had equal
conditions. Most queries gain about a quarter, and take 10 to 60% more CPU time. **Cardinality and dependencies gain
nothing, and a trace by ID still has about twice the p99 of e886078**, so there is a second cause that I did not find.
A store of 144 buckets was not measured.

## Changes with causes and shifts
`GET /api/v1/changes` took ten times as long with causes and shifts as without. Its steps ran in sequence. The histograms also
reserved all of the spare read memory, so the two scans that filled them read one shard at a time.

`bench/reads --buckets 7 --repeats 9`, three nodes with four processors and 8 GiB each, 40,000 flows a bucket. Other work kept
the machine's 32 cores at a load of about 45, so the times are provisional. Each figure is the median of one run.

| Build | Last 6 buckets, ms | CPU time of all nodes, ms |
|---|---|---|
| Before | 848, 920, 1,099 | 1,510 to 1,580 |
| Reserve for histograms by the number of records, alone | 657 | 1,610 |
| Find shifts beside the other steps, alone | 460 | 1,500 |
| Both | 491, 782 | 1,480 to 1,580 |
| Both, and decode shapes on the shards' goroutines | 486 to 605 in 7 runs | 1,540 to 1,690 |
| Also drop records with fewer than 3 traces in the shard (chosen) | 443, 451 | 1,430 to 1,460 |

Decoding on the shards' goroutines leaves the request's goroutine 4% of the CPU time instead of 22%, but its gain in
latency is within this machine's noise. Only the last step reduces the total CPU time. It drops the baseline's records here,
and would drop most of both ranges under skewed traffic, which was not measured. A request still lists the flows twice.

## A week

A week has 40 million records and about 145,000 distinct flows, of which 100,000 occurred once. They exceeded the cache of
records, and each cost a header page and a block of shapes of its own.

### The stores

| | Local | VMs |
|---|---|---|
| Machines | Three nodes with 8 GiB each, on tmpfs and a shared 32-core machine | Five of four cores, on disk. The host withheld 46 to 53% of the CPU time that the sampled one asked for, and traffic went through tunnels. |
| Buckets | 1,008 of 2 s. The first and the last 8 have 40,000 flows. The others have the 4,100 rare and once-only ones, but only 900 frequent ones. | 861 of 1.5 s, with 40,000 flows each. The store reached half of the disks at 917, so the last ones have gaps, and about 60 were expired. |
| Records | 5.4 million | 34 million |
| Build | The changes below, on a base from before the pack files and from before a service's late counts went to one shard | The changes below, with both |

Both differ from a real week in further ways. Old traces have only the attributes of flow identity, and old records one trace
and so one histogram bin. A bucket is stored in a few batches instead of 120. No trace has links, nothing is ingested during the
reads, and empty buckets follow the filled ones. In one way they are harder: the nearest flow and Grafana's defaults cover 24
hours, which here is the whole store instead of 54,000 flows. Pages were not timed in a browser.

### Changes

Local medians in ms, with the CPU time of all nodes in brackets. Each pair is from two consecutive runs at a load of 30 to 65,
except in the first two rows, which compare 6669f42.

| Change | Query | Before | After |
|---|---|---|---|
| The flow table has the shapes of rare flows, and the cache is deleted | Grafana services | 3,330 (8,530) | 1,650 (2,180) |
| Late counts have sums over 32 buckets | Late spans | 3,730 (6,060) | 3,320 (3,110) |
| Scans take pages in any order | Grafana services | 1,650 (2,180) | 330 (1,920) |
| | Late spans, whose shards join their pages instead | 3,320 (3,110) | 600 (2,690) |
| | Changes, measured together with the next row | 2,050 (4,590) | 960 (3,940) |
| Shifts and sorted pages read no shapes, unless there are duration bands or a filter (on 10 buckets) | Changes | 660 (2,290) | 430 (1,770) |
| Runs are decoded and united without sorting | Changes, brief | (1,020) | (850 to 1,020), within the noise |
| The shards search for the features of new flows | Changes | 620 (3,480) | 460 (2,820) |
| One iterator for all buckets of a lookup | Dependencies | 1,810 (9,830) | 1,080 (6,140) |
| Not kept: the service filter of changes on the shards' goroutines | Changes of a service | 720 (3,790) | 750 (3,840) |

**The largest cause was not the cache.** A scan read 16 shards at once, but each only one page ahead, and visited them in order.
A day's flows fit one or two pages. With five or more, the scan was sequential.

| Where to keep shapes | Result |
|---|---|
| A larger or denser cache | Not built. Each node's first query still takes seconds, and the size is the user's number of flows. |
| In every entry of the flow table | Not built. Merges rewrite an entry about five times, an estimated 12 µs for each record when every trace is a new flow. |
| Only in a flow's first entry | Not built. The shape expires with that segment, although the flow recurs. |
| After an absence of 8 buckets, up to 8 KiB in a batch | Chosen. Other flows are read from their newest records, which are adjacent. |

The sums double the rows that a late count writes. Without them, the late view would decode 1.4 million rows even with one shard
for each service. The cost of either change to storing was not measured.

### Result

Three alternating passes with a restart before each, five requests a query, at a load of 10 to 22. Cells are the passes'
medians in ms. 6669f42 has no causes, shifts or service filter.

| Query | 6669f42 | Now | CPU ms | VMs, two passes |
|---|---|---|---|---|
| Trace by ID, p99 of over 2,000 | 11, 10, 18 | 19, 23, 16 | 9; 17 | 125 (one pass) |
| Buckets | 30, 37, 20 | 25, 21, 19 | 102; 98 | 77, 72 |
| Page of flows | 99, 143, 65 | 43, 30, 28 | 376; 238 | 191, 169 |
| Text search | 234, 311, 174 | 256, 200, 174 | 552; 560 | 347, 475 |
| History | 82, 119, 84 | 174, 149, 128 | 110; 218 | 130, 175 |
| Cardinality | 342, 412, 278 | 471, 352, 342 | 662; 740 | 587, 612 |
| Nearest flow | 4,744, 4,554, 4,287 | 604, 344, 281 | 10,042; 2,156 | 1,074, 988 |
| Changes, brief | 176, 200, 345 | 231, 144, 130 | 922; 956 | 547, 615 |
| Changes, last bucket | | 476, 345, 282 | 2,866 | 1,130, 1,226 |
| Changes, half against half | | 408, 385, 349 | 2,968 | 1,490, 1,420 |
| Changes of a service | | 560, 548, 463 | 3,534 | 1,572, 1,640 |
| Late spans | 3,828, 3,725, 3,455 | 596, 534, 489 | 6,060; 2,526 | 239, 248 |
| Grafana services | 3,332, 3,308, 3,377 | 363, 328, 300 | 8,534; 1,928 | 936, 996 |
| Search by service | 3,604, 3,516, 3,338 | 390, 304, 271 | 8,814; 1,934 | 1,086, 870 |
| Search for an absent tag | 4,126, 3,801, 3,592 | 814, 719, 631 | 9,544; 3,768 | Refused at 50,000 traces |
| Dependencies, 144 buckets | 1,135, 1,317, 1,266 | 466, 632, 376 | 2,840; 2,820 | 1,474, 1,278 |
| Dependencies, all | 4,886, 4,989, 5,333 | 1,017, 887, 865 | 12,074; 6,140 | 3,826, 3,443 |

**Both targets are missed on the VMs, and locally by the slowest pages.**

- The trace index is not the cause. On the VMs, a query that reads nothing from the 16 shards took a median of 33 ms, the lookup of
  an absent ID 35 ms, and a stored trace 46 ms. The rest is a call and a read barrier for each shard.
- Changes cost about 2.9 CPU-seconds: two scans of the flows, the shapes of one bucket and the counts of two. So 500 ms needs six
  free cores. One scan, which would need the new flows' features before it starts, is an estimated floor of 1.5 s. An index of
  features would avoid the scan, but costs about 16 entries for each new flow.
- Dependencies need the counts of each flow's newest record, which remain scattered.
- A trace by ID and a history take twice the CPU time of 6669f42, which read a row where a segment has a filter and a page.
- Streaming a bucket of 220 MiB took 255, 236 and 246 ms at 6669f42, and takes 412, 436 and 454 ms at 018b36b, for a quarter more
  CPU time. A build from before these changes took 354 ms in one run. The six rendering goroutines now yield to requests, and so
  take their time slices one after another. Without that yield the median of nine fell from 401 to 264 ms. It stays, because reads
  must not delay acknowledgements.
