# Earlier benchmarks, and the details of the latest

[Benchmarks](../docs/benchmarks.md) has the current figures. The sections from "Reads" on are from builds up to the third release, which they call current.
`6669f42` is the first release, and [its entry](first-release-benchmarks.md#peers) has the comparison with Refinery. Figures in bold miss their target.

## A run with violations

In the third run of `baseline_and_peer.sh` on `0fed834`, the load through agents had three violations, of which the first line of the error named one of P1.
No fault was injected, no span was dropped, and the p99 was 57 ms. The host withheld 92 CPU-seconds during that run and the feature costs that followed it.

```sh
bench --agents --rate 300000 --flows 20000 --window 5s --bucket 20s --lookback 4s --warmup 30s --duration 40s
```

Only a summary was kept, so the seed and the messages are lost. The verifier reports P1 for a wrong count of traces, and for a record with spans that were refused or never sent.
Whether the product or the verifier was wrong is not known. The other two runs of this load had no violation, nor had 12 of `feature_costs.sh` or 15 of `all_loads.sh` through agents, which use TLS and the Collector's encoding.

Nine repetitions with random pauses had no violation. Masking 15 million generated traces then found two with [an ID in the form of a magnetic stripe](card-masking.md#what-cannot-be-decided), which the verifier rejected.
That is about one run in a hundred. By reading, such a record gives three violations: its content (P4), its flow without a valid record, and the sum of the counts (P1). Without the seed, this remains an inference.

## Each run's memory and latency

These belong to [the throughput table](../docs/benchmarks.md#throughput). The host withheld 3, 4 and 19 CPU-seconds from the runs of `43a59d3`, and 4, 9 and 4 from those of `74e7746`.

| Load, spans a request, thousand spans/s | Peak RSS of `43a59d3`, MB | Of `74e7746` | p99 of `43a59d3`, ms | Of `74e7746` |
|---|---|---|---|---|
| Generated: agents, 512, 600 | 1,591, 1,495, 1,464 | 1,909, 1,864, 1,907 | 284, 239, 232 | 252, 129, 172 |
| Agents, 32, 300 | 1,399, 1,346, 1,326 | 1,516, 1,497, 1,523 | 109, 105, 111 | 1,105, 315, 364 |
| Gzip, 512, 600 | 1,556, 1,494, 1,484 | 1,830, 1,816, 1,824 | 249, 225, 219 | 230, 198, 189 |
| Gzip, 32, 300 | 1,301, 1,433, 1,314 | 1,365, 1,409, 1,404 | 125, 103, 112 | 95, 88, 93 |
| Captured: agents, 512, 600 | 1,216, 1,214, 1,199 | 1,535, 1,596, 1,504 | 301, 294, 315 | 350, 337, 401 |
| Agents, 32, 300 | 799, 792, 789 | 1,166, 1,146, 1,152 | 95, 107, 114 | 292, 1,376, 191 |
| Gzip, 512, 600 | 1,197, 1,206, 1,185 | 1,499, 1,454, 1,436 | 460, 309, 352 | 260, 335, 280 |
| Gzip, 32, 300 | 792, 800, 796 | 959, 937, 964 | 100, 107, 145 | 101, 96, 106 |
| 20,000 services: agents, 1-512, 200 | 1,067, 1,079, 1,070 | 1,441, 1,370, 1,411 | 65, 64, 63 | 59, 57, 58 |
| Zstd, 1-512, 200 | 1,074, 1,058, 1,064 | 1,452, 1,394, 1,416 | 64, 63, 64 | 62, 60, 63 |
| Long values: gzip, 1-512, 200 | 743, 751, 744 | 843, 824, 844 | 62, 61, 62 | 60, 59, 60 |
| Generated: HTTP, gzip, 512, 600 | 1,382, 1,372, 1,389 | 1,658, 1,703, 1,689 | 72, 74, 75 | 71, 73, 71 |
| JSON, gzip, 512, 150 | 917, 933, 927 | 1,075, 1,085, 1,093 | 218, 208, 242 | 184, 202, 227 |
| Zstd, 512, 600 | 1,375, 1,383, 1,380 | 1,687, 1,658, 1,681 | 72, 74, 74 | 71, 73, 72 |
| Uncompressed, 512, 600 | 1,360, 1,359, 1,373 | 1,710, 1,667, 1,663 | 68, 71, 67 | 66, 68, 66 |

## Throughput of 5fd7e6d

[`whole_node.sh`](experiments/replay/whole_node.sh) runs four verified loads side by side on a 32-vCPU AMD EPYC, each with three nodes, TLS,
2,000 hosts, a 5 s window and 20 s buckets on tmpfs. `5fd7e6d`, with traffic metrics and the search index, alternated three times with the third
release, which received zstd in the agents' rows. A cell has each run's thousands of spans per CPU-second.

| Load | Target ratio | `43a59d3` | `5fd7e6d` | Ratio of the medians |
|---|---|---|---|---|
| Agents, 512 spans a request, 600,000 spans/s | 2 | 363, 335, 326 | overloaded, 460, 457 | **1.37** |
| Agents, 32 spans, 300,000 spans/s | 3 | 153, 129, 129 | 109, 226, 221 | **1.71** |
| Gzip, 512 spans, 600,000 spans/s | 1.5 | 363, 338, 326 | 193, 362, 363 | **1.07** |
| Gzip, 32 spans, 300,000 spans/s | 2 | 156, 133, 132 | 116, 189, 186 | **1.40** |

The host withheld 47, 107 and 208 CPU-seconds from the runs of `43a59d3`, and 203, 43 and 36 from those of `5fd7e6d`, so the medians favour
`5fd7e6d`. Between runs with equal interference, the ratios are 1.27, 1.48, 1.00 and 1.22.
With [20,000 services](fleet-cost.md), the ratio is **0.82 to 0.86** through agents and **0.68 to 0.81** with zstd.

## Reads

Figures are the ranges of [`bench/reads`](../docs/load-testing.md#timing-the-reads) medians in ms, over all retained buckets and without
ingest. The targets are 50 ms by ID and 500 ms for a page.

- **Local:** three nodes on a shared 32-core machine and tmpfs, three alternating runs. 1,008 buckets have 145,000 distinct
  flows: 40,000 in each of nine, and 5,000 in the others.
- **VMs:** five with four cores, of which the host withheld about half. 861 buckets of 40,000 flows on disk; two runs, one by ID.

| Request | 6669f42, local | Current, local | Current, VMs |
|---|---|---|---|
| One trace by ID, p99 | 10-18 | 16-23 | **125** |
| Buckets, pages of flows, history, text search | up to 311 | up to 256 | up to 475 |
| Changes, brief | 176-345 | 130-231 | **547-615** |
| Changes with causes and shifts | | 282-476 | **1,130-1,490** |
| The same for one service | | 463-**560** | **1,572-1,640** |
| Nearest flow | **4,287-4,744** | 281-**604** | **988-1,074** |
| Cardinality | 278-412 | 342-471 | **587-612** |
| Late spans | **3,455-3,828** | 489-**596** | 239-248 |
| Grafana: services, search by service | **3,308-3,604** | 271-390 | **870-1,086** |
| Grafana: dependencies | **4,886-5,333** | **865-1,017** | **3,443-3,826** |
| Streaming 220 MiB, from a store of two buckets | 236-255 | 412-454 | |

On the VMs, an empty query to all shards takes 33 ms. [read-path.md](read-path.md#a-week) has the builds and causes.

## One failed node

Five one-core virtual machines with default settings and no TLS, under
`gen --verify --faults --encoder collector --compression gzip --pair-links 0.01`. Each column is one verified run with three faults of
each kind, lasting 35 s. Rates are nominally 70% of a closed loop's, but a machine's speed varied up to twofold.

| | Target | `6669f42`, 500,000 spans/s | `018b36b`, 500,000 | `f801879`, 780,000 |
|---|---|---|---|---|
| Last lag over 12 s, s after a SIGKILL | 20 | 73 to 111 | 10, 7, never | 16, 13, 8 |
| After a pause | 20 | 59 to 100 | 11, 11, 14 | 11, **26**, 15 |
| After a partition | 20 | 64 to 85 | 11, 11, 10 | 10, 9, **63** |
| Slowest request to the other nodes, s: SIGKILL | 1 | 5.1 to 6.0 | 0.7, 0.4, 0.2 | **1.6**, 1.0, 0.4 |
| Pause | 1 | 2.0 to 8.2 | 0.3, 0.4, 0.3 | **1.9, 1.8, 1.5** |
| Partition | 1 | 3.3 to 4.4 | **1.5**, 0.8, **1.2** | **2.1, 1.6, 4.5** |
| Their errors | 0 | 200,497 | 0 | **1,427** |
| Takeover CPU-seconds | | 19, 21, 25 | 1.7, 2.2, 1.4 | 2.9, 3.0, 2.8 |
| With a 30 s `lookback` | Over half | 4.3, 5.4, 4.8 (unverified) | 2.0, 2.0, 1.6 | |

During a partition, the clients resend 10 s of requests at once, which [takes about 1.3 s](checkpoints.md#the-floor)
at 70% of peak. The last column's errors and worst figures come from one partition that met a bucket's start.

## Overload

Three one-core virtual machines with 2-minute buckets got three times their capacity for 5 minutes, from `gen --exporter` with
8,000 flows and gzip. The Collectors queued 20 s of spans. A verified load of 70% continued afterwards. Each cell has three runs.

| | Target | SDK | Collector |
|---|---|---|---|
| Acknowledged, % of capacity | 80 | 109; 110; 94 | 105; 116; **65** |
| In the worst 10 s | 50 | 81; 83; 64 | 78; 60; **44** |
| Flows whole in the worst bucket, % | 95 | 99; 99; 98 | **91**; 95; **66** |
| Longest refusal of a client that retries every second, s | 10 | 4; 0; 5 | 5; 5; **20** |
| Last refusal after the flood, s | 30 | 1; 0; 0 | 45; 1; 96 |
| The same after a zone outage and a restart of every node | 30 | 0; 0; 0 | 53; 0; 52 |

Collectors were refused only while resending their backlog, which outlasted the third flood run.
No run had a violation, an outage, a lag above 37 s or over 1.8 GiB of RSS. No flood left a torn flow unmarked.

Capacity, 640,000 to 845,000 spans/s, is an even load that saturates the slowest machine. Machine speeds vary twofold. Counting the others' idle time, the first
row is 84; 81; **79** and 81; 85; **55**. [The journal](admission-queue.md) has the method.
