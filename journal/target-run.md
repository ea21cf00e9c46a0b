# 20 million spans a second on real machines

## Question

One 32-core machine carries about a tenth of the target, because the generator and its agents need about 9 µs a span with `--profile target`.
It cannot show whether these hold at 20 million spans/s, with 40,000 agents and 400,000 flows:

1. Do the shards' leaders store a bucket's representatives and link groups in time, while their nodes also ingest?
2. Which costs grow with the number of nodes, partitions and series, and not with the spans?
3. What are the p99 and the slowest request, also while a zone is destroyed?

The smallest cluster for that has 48 four-core servers, whose disks limit the lookback, and 36 eight-core clients.

Two runs of that size failed while their nodes were a third idle. Whether the priority gate or the number of processors holds storing back needs only a quarter of it:
12 servers with the same load on each node and shard.

## The first two runs

Both had TLS, 5-minute buckets and a 60 s lookback. The machines' tunnels took about 0.8 cores of each server, and their hosts withheld 13 to 17% of the CPU time on average,
and over half from five or six servers. **Both failed without a fault.** They acknowledged 20 million spans/s for about 75 s, on about 60 cores, and then refused everything,
because storing the first 400,000 flows lagged by 60 s.

| Cause | Found by | Change |
|---|---|---|
| A batch waited for the slowest of 48 holders | All nodes extracted at the rate of the slowest five | [Slow holders](slow-holders.md) |
| Reports waited for the names of series, which were read from logs | Assembly lagged before anything was stored | The shards read the names |
| Refused agents sent six times their load, and reconnected | 70 cores at 0 spans/s, 30% of them in TLS handshakes | One backoff for each agent. The second run had 14,000 refusals a second instead of 470,000. |
| A takeover derived summaries on one goroutine, three times | Cutting off a zone in the first run | [Zone loss](zone-loss.md) |
| The priority gate held storing back on idle machines | Five goroutines a node waited at it in an average sample | Below |

## The gate on several cores

The gate was designed on one core. It starts waiting goroutines one at a time, each after a check that nothing else is runnable, and those that it has started are a backlog
for the next. So background work got about half a core. That kept the CPU time below 70% of two processors, so `GOMAXPROCS` stayed at 2 of 4.
Time that the host withholds has the same effect.

Each row is one unverified run of about 2 minutes on 12 servers, with 5 million spans/s, 100,000 flows and four shards. The machines' speed varied between runs.

| Variant | Mean `GOMAXPROCS` | Highest decision lag | Clients' p99 in most 5 s periods |
|---|---|---|---|
| Unchanged | 2.4 | 49 s, and then paced | 0.1 to 0.6 s |
| No gate, four processors | 4 | 15 s | 0.5 to 3.6 s |
| Four processors; an idle one releases all waiting work for 3 ms | 4 | 30 s, and then 5 s | 0.1 to 0.8 s |
| Waiting counts as demand for processors; 10 ms | 3.0 | 25 s, and then 5 s | 0.2 to 1 s, and 3 to 13 s for 20 s |

The product has the last variant with 5 ms. A run with that demand and 3 ms met a bucket's boundary, so it stored twice as much and is not comparable.

## The third run

It had those changes and the default 10-minute bucket. Shards stored 8,000 representatives a second, against 3,000 in the first run, and 490,000 flows in 70 s.
That still lagged by 60 s. The cluster then refused everything for a few seconds at a time, which tore traces, and it did not recover: after 4 minutes it had 740,000 flows and
440,000 incomplete shapes. Five of the 36 clients were short of CPU time and tore traces too.

Those first flows were not due for another 10 minutes. So the lag that paces and refuses now leaves out a lag of storing up to a fifth of the time that is left of its bucket.
In a 10-minute bucket, pacing then starts at a lag of about 100 s, and refusal at about 140 s. The first choice was half, but the pacer's model missed the deadline with it under a lasting flood.
The table has the longest time from a bucket's end until its flows were stored, for 20 start times of a flood on three nodes:

| Flood, in storing rates | No slack | Half | A third | A quarter | A fifth |
|---|---|---|---|---|---|
| 2 | 99 s | 150 s | 110 s | 103 s | 100 s |
| 2.5 | 121 s | 255 s | 146 s | 129 s | 124 s |
| 3 | 150 s | 370 s | 224 s | 162 s | 154 s |

## The fourth run

It had 44 clients, so that only one lacked CPU time, and the hosts withheld 6%. Storing could lag by half of the rest of its bucket; the product allows a fifth.
The cluster acknowledged 20 million spans/s for 4 minutes, with at most 80 refusals a second out of 80,000 requests. It stored 430,000 flows within 100 s. The decision lag rose to 45 s and returned to 10 s.

| From 90 to 240 s | Measured | Target |
|---|---|---|
| CPU time of the nodes | 64 to 77 cores, a quarter of it in the kernel | 30 |
| Clients' p99 in 5 s periods, from 90 to 170 s | Median 299 ms; 183 and 418 ms at the 10th and 90th percentile | 250 ms |
| RSS; traffic between nodes | 125 GB; 2.5 GB/s | |
| Linked traces stored | About 22,000 a second | |

**The backlog of link groups grew to 175 s.** It keeps the logs, which filled the 22 GiB disk budgets after 250 s, and nodes refused spans. So the run did not reach the end of its bucket,
was not verified, and had no loss of a zone. The link workers mostly waited for their fetches. A node extracted about 1,000 requests a second, each for little more than one fragment, at 0.25 to 0.3 ms.
The next step is fewer and cheaper reads: inflating a request's values is a third of one, and the disk call a quarter.

## The fifth run

**Question.** Holders now overlap their sparse reads. Do link groups keep up through a whole bucket, does the verifier agree, and what does the loss of a zone do to that load?
A third fewer nodes must then hold the logs, so 72 three-core servers replace the 48, for their disks.

The build was `7981ad8a`, with TLS, 32 shards, the default bucket and a lookback of 30 s. 44 eight-core clients began at a bucket's boundary and sent for 870 s. The hosts withheld 6% of the servers' CPU time on average.

| Period | Spans/s | Nodes' cores | p50; p99 of a client's second: median, 90th percentile | Slowest request |
|---|---|---|---|---|
| The first bucket | 20 million | 49: 43 to 48 in its middle, and up to 78 while its flows were stored | 46; 155, 291 ms | 32 s |
| The next 3 minutes | 20 million | 45 to 74 | 47; 164, 317 ms | 1.5 s |
| 10 s after 24 servers were cut off and destroyed, the metadata leader among them | 20 million | 50 | 60; 471, 799 ms | 4.5 s |
| The next 33 s | 20 million | 46 to 53 | 60; 416, 1,057 ms | 5.4 s |
| The last minute | Falling to 7.6 million | 56 | 3.6; 22, 62 s | 73 s |

- The 32 s and all 1,701 refusals of the first bucket were on one client, whose host withheld 39% of its CPU time. Three other clients had requests of 5 to 10 s.
- The first bucket had 404,653 flows and 353,425 incomplete shapes. It was sealed when I looked, 106 s after its end, and the backlog suggests about 40 s.
- **31 of 32 shards caught up with their links within 170 s.** The last one's leader had lost 53% of its CPU time, and kept the shard, because only assembly and representatives make a node slow.
  Its backlog of 160 s kept every node's logs, so I drained it after 220 s, and the backlog was gone 30 s later. That is the known issue "Slow link leader". The four reduced shares that a cluster may have were taken too.
- **The loss of the zone overloaded the survivors.** They were 40% idle before it, so that is above 55% of their capacity, and the second bucket's links were 130 s behind. The zone was marked down after 8 s.
  The takeover left a fifth of the time idle, assembly lagged by 65 s, and pacing began. The retained logs then filled the 22 GiB budgets. The clients dropped 298 million spans, which left 2.5 million incomplete shapes.
  Without load, the cluster had caught up and restored every copy 6 minutes after the fault.
- **The verification did not finish.** All 44 clients read the first bucket. The second had 3.8 million records, and 23 clients' streams of it ended early, 22 with an aborted response. A node logs the cause only at debug level,
  so I do not know it; some shards' leaders had lost 60% of their CPU time. My `--seal-timeout 4m` left no time for a retry. I returned the machines when 8 clients had checked their 816,186 records without a violation and 13 were still working.
  Counts, coverage and traffic metrics need all ledgers, and were not checked.

In a profile of all nodes in the bucket's middle, system calls took 17%, decoding frames 21% (zstd 8%), assembly 9%, extraction 9%, TLS 5% and applying reports 4%.
