# The whole node

## Problem

The request loop, the log, the encoding and the summaries had each been tuned, but the total had barely moved. The targets against
`43a59d3` were 2 times the spans per CPU-second through agents and 1.5 times with gzip, and 3 and 2 times at 32 spans a request.
**All four are missed.** On this load, a node behind agents costs as much as `43a59d3` receiving zstd.

## Method

`perf record -g` of three nodes on four **busy** cores that they shared with the generator, on tmpfs: the default `bench` load with TLS, 2,000 hosts,
a 10 s window, a 5 s lookback and 40 s buckets. Each column is one unverified run, sampled for 38 s after about a minute.
A sample belongs to the first stage that its stack matches. A 40 s bucket has 15 times the default's share of storing, and the samples include the Raft store's
first scrub, which then pauses for 10 minutes. The rates are 600,000 spans/s, but 450,000 with gzip.

| ns a span | `43a59d3`, zstd | Agents, before | Agents, after | gzip, after | Floor: agents; gzip |
|---|---|---|---|---|---|
| Client sockets, TLS, HTTP/2, admission | With "other" | 148 | 147 | 178 | 65 |
| Inflating | 283 | 0 | 0 | 310 | 0; 330 |
| Scan or frame decoding, and log encoding | 180 | 105 | 101 | 241 | 50; 100 |
| Summaries | 45 | 43 | 45 | 46 | 25 |
| Service limits | 30 | 22 | 22 | 30 | 10 |
| Peer calls, and packing summaries | 194 | 249 | 246 | 299 | 60 |
| Log write | 121 | 58 | 62 | 71 | 11 |
| Index sort | 36 | 44 | 46 | 45 | 20 |
| Assembly | 115 | 144 | 142 | 151 | 60 |
| Fingerprint | 35 | 37 | 37 | 38 | 15 |
| Checkpoints | 26 | 30 | 28 | 39 | 10 |
| Claims | 60 | 59 | 46 | 60 | 20 |
| Traffic: counting and reporting | 0 | 75 (135 without huge pages) | 73 | 87 | |
| Traffic: applying | 0 | 70 | 37 | 41 | |
| Storing | 95 | 149 | 148 | 213 | 15 |
| Search index | 0 | 64 | 57 | 63 | |
| Raft and Pebble | 101 | 203 | 195 | 223 | 15 with scrubs |
| Scrubs | 52 | 62 | 67 | 85 | |
| GC, allocation, stack growth | 177 | 353 | 280 | 259 | 20 |
| Scheduler and monitor thread | 90 | 89 | 88 | 126 | 20 |
| Other | 237 | 34 | 38 | 32 | 20 |
| **Total** | **1,878** | **2,037** | **1,904** | **2,635** | **about 430; 800** |

"Before" already has the first five changes below. The floors are earlier estimates, which predate traffic metrics and the search.
`43a59d3` has other function names, so its rows are approximate. Equal runs on this machine differ by 10% or more.

**Frames save about 450 ns, and the new features spend it.** Traffic metrics and the search take 170 ns directly. Their reports
and pages also pass through Raft, the peer connections and the collector, which together grew by about 200. Traffic costs follow the number of series
and reports, and storing and the search the number of flows, so their share falls with a higher rate or a longer bucket. No row is above a sixth of the total.

## Changes

Gains are differences between single profiles of the affected functions.

| Change | Gain alone |
|---|---|
| The series table and the novelty tables are in huge pages, and a slot has 16 bytes instead of 24 | 60 ns: a prefetch that misses the TLB had taken 47 ns a span |
| Series' names share one buffer | 150,000 to 300,000 fewer objects in each collection. Not timed alone. |
| `crypto/tls` gets one record at a time | Its input buffers take 13 MB a node instead of 40 |
| The indexer expands one trace at a time into one buffer, yields between traces, and has a fast path for a short string | 72 to 61 ns with the next row, but 3% in the pair below. Its runs of over 8 ms fell by half. |
| It reads more compact traces at once | With the target profile it is 10% of the CPU time. Another run had 22%, with four times the flows. |
| A checkpoint of the traffic counters keeps their table if nothing expires | 35 ns, and 12% of the allocated bytes |
| One report is built at a time for every four cores | About 7% of the allocated bytes |
| Applying a report does not copy its content | About 5% of the allocated bytes |

**Together, they save at most about 4% of the CPU time, and 7 to 9% of the peak memory.** These pairs of clusters shared busy cores, with agents at 250,000 spans/s each, unverified:

| Pair | Without, ns a span | With | Peak RSS, MB |
|---|---|---|---|
| 40,000 flows, from 62 to 102 s | 3,105 | 2,971 | 2,195 to 2,016 |
| 20,000 flows, from 35 to 65 s | 3,035 | 3,061 | 1,787 to 1,660 |
| 40,000 flows, on cores that other work had overloaded | 4,535 | 4,512 | 2,441 to 2,211 |

In the first pair, counting traffic fell from 189 to 110 ns, and the collector and allocation from 463 to 387. The search index stayed at 106 to 109.

`experiments/replay/whole_node.sh` ran four verified loads on a 32-vCPU machine, three times alternately. Its host withheld 160 to 560 CPU-seconds from three of the six runs,
one without the changes, which timed out, and two with them. Those two had 30 to 48% fewer spans per CPU-second, and one a p99 of 9.6 s. The others, in thousands of spans per CPU-second:

| Load | Without (1 and 3 s withheld) | With (30 s withheld) | Peak RSS, MB |
|---|---|---|---|
| Agents, 512 spans a request | 435, 412 | 416 | 1,923, 1,831 to 1,808 |
| gzip, 512 | 354, 337 | 343 | 1,927, 1,916 to 1,791 |
| Agents, 32 | 207, 199 | 197 | 1,582, 1,606 to 1,450 |
| gzip, 32 | 187, 179 | 179 | 1,533, 1,550 to 1,421 |

## Against the third release

[earlier-benchmarks.md](earlier-benchmarks.md#throughput-of-5fd7e6d) has three alternating runs of `43a59d3` and `5fd7e6d`. No run had a violation. With little interference,
the p99 through agents was 75 to 83 ms, against 148 and 255 ms. The peak RSS at 600,000 spans/s was 1,680 to 1,710 MB, against 1,520 to 1,590.

**The first run of `5fd7e6d` collapsed, and the cause is not known.** The host withheld 203 CPU-seconds. The agents' load with 512 spans was refused as overload, had a p99 of 30 s,
and left 7.6 million spans unacknowledged. The other loads had a p99 of 0.9 to 6.8 s. A run of `43a59d3` that lost 208 CPU-seconds carried all loads, with a p99 of at most 2.7 s.
The collapsed run also used 1,575 CPU-seconds instead of 990, so either the host was slower in a way that the wait does not show, or a backlog makes the new build more expensive.
Both builds should be compared under a fixed CPU limit.

## What failed, or was left

- A stack of 16 KiB for peer calls: 25 ns of stack growth against 26 to 29. Reverted. Long-lived goroutines, whose stacks each collection shrinks, are the likely rest.
- Caching each template's terms for the index was not built. On this load the entries of a read are as large as its expanded traces, so few templates repeat.
- Pooling the index's chunks, 12% of the allocated bytes, would need reference counts, and size classes that waste a third of 120 MB.
- A collection costs about 30 ms, for 20 MB of objects with pointers. Doubling the 64 MB of growth should save 60 ns, but adds memory.
- Inflating, the index sort, checkpoint files and the scan of shared templates are unchanged. No profile guides the compiler, so there was none to renew.

## The p99 on shared cores

One earlier pair on saturated cores had a p99 of 1,671 ms, against 84 for `43a59d3`. In three further pairs, with gzip and 32 spans a request, both
builds had the same tail: the worst second had 880 against 757 ms, 729 against 729, and 1,433 against 884.

**Those tails are the generator's.** Its slowest requests had the same latency at all three nodes in the same second, while execution traces show every node
committing 7 to 13 times in each half second. The generator's collections marked for 180 to 515 ms, every 2 s. In the last pair, the nodes' own histograms had
99.8% or more within 100 ms, and none above 250 ms, apart from 130 requests on one node of `43a59d3`.
The earlier pair was not traced, so this explains it only by similarity.

The traces did show one cause in the node: the search indexer held a processor for 10 ms at a time, for each shard that the node led. It now yields.

## Before format version 6

Three nodes ran [the benchmark](../docs/load-testing.md#the-benchmark) on a dedicated 32-core AMD EPYC (Zen 3), five loads at a time, with a 20 s
window, 40 s buckets and a 5 s lookback. `16de550` alternated with `6669f42` three times, and every run was verified. A cell is the
median and range, in thousands of spans per CPU-second.

| Load | Target ratio | `6669f42` | `16de550` | Peer bytes a span | Disk bytes a span |
|---|---|---|---|---|---|
| Reference: the Collector's encoding, gzip, TLS | 2 | 234 (230-270) | **402** (395-440) | 172 to 109 | 313 to 179 |
| The same with captured spans | 2 | 272 (271-309) | **441** (441-491) | 136 to 93 | 231 to 135 |
| Uncompressed, on tmpfs | 1.35 | 591 (388-675) | **677** (675-763) | 219 to 104 | |
| Gzip, on tmpfs | 1.35 | 446 (355-504) | **493** (489-549) | 168 to 105 | |
| 32 spans a request, on tmpfs | 1 | 221 (181-251) | **202** (194-232) | 285 to 136 | |

With a 5 s window on tmpfs, later builds compare with `6669f42` as follows.

| Load | Target | Result |
|---|---|---|
| 32 spans a request; zstd; snappy | 1 times | 1.08-1.11; 1.12-1.14; 1.13-1.19 |
| Uncompressed: the Collector's encoding; the SDKs' | 1.35 times | 2.21; **1.21-1.35** |
| Every trace a new flow, µs a record | 35 | **55-63**, from 88-146 |
| 6% of traces new flows, µs a further record | 60 | **75-97**, from 144-247 |

The first two rows are two of three [runs of `b32fab9`](template-log.md); the host disturbed the other. The last two are
three [runs of `57fb772`](store-segments.md).
