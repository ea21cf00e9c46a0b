# Where the time goes at 20 million spans a second

## Question

One machine can neither generate nor receive 20 million spans/s. On real machines at that rate, with 40,000 hosts, 20,000 services
and 400,000 flows, which phase of 43a59d3 is furthest from its limit, and what fails first once 10% of the traces have links?

## Method

48 four-core servers in three zones, and 28 eight-core clients, all virtual machines whose traffic passes through a tunnel on their own cores.
Each run was made once, at 43a59d3, without TLS or agents. The disks forced a `lookback` of 60 s. A `bucket` of 3 minutes put a
boundary inside each run, so storing has 3.3 times its default share. Traces have the present profile's 6.7 spans, not the target's 25.

```sh
flowdedup serve --expected-nodes 48 --bucket 3m --lookback 60s --zone ... --insecure --pprof ...
flowdedup gen --rate 20000000 --hosts 40000 --services 20000 --flows 400000 --encoder collector --compression gzip --shard-count 28 ...
```

Run A had no links, lasted 270 s and was verified: 805,970,172 traces counted as expected, 808,002 records, no violation. Run B added
`--pair-links 0.05 --batch-links 0.05 --late 0.003`, lasted 200 s and was **not verified**. Every machine sampled `/proc` and `/metrics` twice a second.

## The table

Times of phases are seconds after a bucket boundary. Machine figures are medians over 200 s of run A and 145 s of run B.

| | Limit, and how it is counted | A: no links | B: 10% linked, with late spans |
|---|---|---|---|
| Cores for 20 million spans/s | 16: the sum of the stages' floors is 800 ns a span | 36.3, or 1.81 µs a span | 57.4, or 2.87 µs |
| A request: typical; slowest 1%; slowest | About 5 ms: two round trips of 2 ms and one sync | 50 ms; **2.4 s**; 11.9 s | 53 ms; 1.8 s in the median second; 10 s |
| Nodes have reported the new bucket's first 5 s: half; 90%; last | 35: the window and the report interval | 38; 38; 38, in samples 0.5 s apart | Not separable: assembly was up to 39 s behind |
| Shards have stored their first 10,000 flows: half; 90%; last | 35.5: that, and 25,000 records at the floor of 31 µs a shard on two cores | 42.5; 44; 44.5 | 49.5; 50.5; **over 90** |
| The previous bucket is sealed | 30: the window | At most 33.7 | **Not after 90**, when the run ended. Link backlogs were 125 to 165 s and growing. |
| Computing: flowdedup; tunnel; other | | 19%; 6%; 10% | 30%; 7%; 10% |
| Sending to peers | 29 MB/s: one copy of 56 bytes, and 14 of summaries and checkpoints | 46 MB/s | 50 MB/s |
| Disk busy; waiting for it | | 8%; 1% | 14%; 2% |
| Withheld by the hypervisor: median; 90%; worst machine | 0 | 8%; 23%; 38% | 7%; 18%; 34% |
| Idle | | 56% | 45% |
| Mean time from reading a request to its answer: median node; 90%; worst | | 37; 131; 371 ms | 45; 161; 311 ms |

"Other" is the kernel's network processing, the sampler, and time that the guest's accounting assigns to no process. No client was under 24% idle.

| Share of flowdedup's CPU time, on four nodes | A, mid-bucket | A, bucket start | B, bucket start |
|---|---|---|---|
| Inflating, scanning and encoding | 32% | 32% | 23% |
| Claims | 11% | 8% | 9% |
| Assembly, fingerprints, index and checkpoints | 16% | 16% | 15% |
| Garbage collection, allocation and scheduling | 11% | 10% | 11% |
| Service limits | 6% | 6% | 5% |
| Storing, Raft and Pebble | 4% | 10% | 13% |
| The rest. In B, 12% matched no stage's pattern. | 20% | 18% | 24% |

## Why the last were last

1. **Requests: slower machines that keep their whole share.** Every node received 417,000 spans/s, also the one that had lost 38% of its
   CPU time, queued requests for up to 4 s and refused 6,651. A node's mean latency correlates with its withheld time (0.70 and 0.81).
   The leader halved two slow nodes' partitions, but nothing moves their clients. One node has 2% of the requests, so it sets the p99.
2. **Requests: waiting while idle.** Two other nodes queued requests for 1 to 3.6 s, for up to 30 s on end, while they used 0.5 to 0.8 of
   their four cores and lost none. The cause was not isolated. The candidates are a slow follower, and `GOMAXPROCS` staying at 1 or 2.
3. **Storing: more work on few machines.** 16 shard leaders traverse all links, while the machines are 45% idle. Every shard fell behind at about
   the rate of the clock, so that is no tail. The last shard's leader was suspended as stalled.

## What follows

| Finding | Kind | Change |
|---|---|---|
| The p99 is 480 times its limit, and the typical request 10 times | Tail | Agents leave a slow node and repeat slow requests. Then find why an idle node queues. |
| Link groups do not keep up, and the deadline was at risk | Busy, on a third of the machines | Pay for members by the batch, and divide traversal over more shards. |
| A span costs 2.3 times its floor | Busy | Template frames remove the first row's third. Claims and service limits take 17% here, against 4% at 40,000 flows and 1,400 services. |
| A bucket's first records take 7 s more than the limit | Waiting | Steps of 5 s between assembly, reports and storing. It is far inside the deadline, so leave it. |

A wrong guess: I expected the full dictionary to raise the logged size to 115 bytes a span. It was 65, with a dictionary of 30 MB. Each node saw only its own 833 hosts.
Verifying run A took 5 minutes, longer than the load, because each of the 28 clients reads every record.
