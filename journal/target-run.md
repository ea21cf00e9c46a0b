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
