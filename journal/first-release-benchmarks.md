# The first release's benchmarks

These are the figures of commit 6669f42 against the baseline, with their load letters, which other entries use.

The main figure is acknowledged spans per CPU-second of all server processes, with every span synced on two nodes.
"Baseline" is commit `06df2f3`. "Current" is `9bb6e4f`, and the slightly earlier `a42a889` in I to K and the first table of reads.
A cell is the median and range of three runs (six of the current F, two of K), in rounds that included both commits, except F's last three.
Each of those runs was verified, without a violation. Clients gave up on some spans in three current runs of F (0.6%, 1.8% and 22%),
one of O (0.5%), two of N (up to 11%) and the baseline's three of F (34 to 56%).

## Results

Throughput is in thousands of spans per CPU-second. The letters refer to the [commands](#commands), which also show the
baseline's runs on tmpfs. A figure marked † did not alternate with the current one: it was measured earlier, in C and D on the disk
and the same CPU model, and in I to K on the shared machine.

| Load | Measure | Target | Baseline | Current | Verdict |
|---|---|---|---|---|---|
| A. gRPC, 512 spans a request | Throughput | 750 | 168 (150-168) | 739 (661-746) | **missed** |
| | p99, ms | 250 | 163 (142-187) | 123 (71-124) | met |
| B. HTTP, 512 spans, tmpfs | Throughput | 750 | 155 (150-163) | 684 (619-702) | **missed** |
| | p99, ms | 250 | 186 (167-193) | 66 (65-90) | met |
| C. gRPC with gzip | Throughput | 400 | 176 (171-188) | 517 (509-547) | met |
| | p99, ms | 250 | 179 (135-232) | 84 (83-87) | met |
| | Peer network, bytes a span | 170 | 212 (210-214) | 165 (165-165) | met |
| | Both disks, bytes a span | 270 | 414 (411-421)† | 297 (296-299) | **missed** |
| | Last representative after its bucket closes, s | 45 | 31.2 (31.2-31.3) | 31.6 (31.6-31.8) | met |
| D. 32 spans, 9,000 connections, tmpfs | Throughput | 200 | 56 (53-57)† | 273 (262-277) | met |
| | p99, ms | 250 | 266 (166-573)† | 92 (89-95) | met |
| E. OTLP/JSON, tmpfs | Throughput | 100 | 61 (58-66) | 206 (202-214) | met |
| | p99, ms | 250 | 297 (289-309) | 85 (80-90) | met |
| F. 70% of peak, three nodes | p99, ms | 25 | 47,186 (32,768-56,099) | 118 (95-29,753) | **missed** |
| | p99.9, ms | 100 | 61,342 (48,759-62,390) | 174 (146-45,613) | **missed** |
| | p99 at a bucket's start, ms | 25 | 30,802 (27,525-31,326) | 124 (111-38,797) | **missed** |
| | p99.9 at a bucket's start, ms | 100 | 32,244 (28,574-35,389) | 184 (144-50,856) | **missed** |
| | Other nodes' p99 for 5 s after a SIGKILL, ms | 250 | 60,817 (44,302-61,080) | 910 (154-43,254) | **missed** in 5 of 6 runs |
| | The same for 20 s | 250 | 60,031 (40,894-60,555) | 907 (358-38,797) | **missed** |
| | Sealed after the bucket closes (P2), s | 120 | 114 (109-116) | 34 (33-121) | **missed** in 1 of 6 runs |
| O. Five nodes at F's rate per node, tmpfs | p99, ms | 25 | | 94 (83-119) | **missed** |
| | p99.9, ms | 100 | | 131 (110-187) | **missed** |
| | p99 at a bucket's start, ms | 25 | | 93 (92-121) | **missed** |
| | p99.9 at a bucket's start, ms | 100 | | 128 (118-167) | **missed** |
| | Other nodes' p99 for 5 s after a SIGKILL, ms | 250 | | 140 (81-163) | met |
| | The same for 20 s | 250 | | 124 (79-130) | met |
| I. 10-minute bucket, 40,000 flows | Throughput | | 191 (182-214)† | 351 (351-372) | |
| J. 1,040,000 flows in that bucket | Throughput | | 65 (63-74)† | 198 (198-221) | |
| | As % of the simultaneous run of I | 70 | 35 (34-35)† | 56 (56-60) | **missed** |
| | Sealed after the bucket closes (P2), s | 120 | 32 (32-52)† | 32 (32-32) | met |
| K. 20% of traces in 128-link batches; disk and tmpfs | Throughput | | 82 (77-88)† | 213 and 278 | |
| | As % of the simultaneous run of I | 70 | 42 (41-43)† | 61 and 75 | **missed** in 1 of 2 runs |
| | Sealed after the bucket closes (P2), s | 120 | 31 (31-31)† | 31 and 32 | met |

These loads last had three runs, alternating with the baseline's where there is one, on `65db3e0`. That commit had other rules for
priority and admission.

| Load | Measure | Target | Baseline | `65db3e0` | Verdict |
|---|---|---|---|---|---|
| D, on the disk | Throughput | 200 | 56 (53-57) | 234 (186-242) | **missed** in 1 of 3 runs |
| G. Default lookback | Added RSS per in-flight span, bytes | 128 | 298 (294-312) | 248 (246-251) | **missed** |
| H. One flow at 200,000 traces/s | Its registry claims a second | 100 | 0.6 (0.6-0.6) | 0.6 (0.6-0.6) | met |
| | Reports a second, empty ones included | 100 | 9.6 (9.6-9.6) | 9.6 (9.6-9.6) | met |
| J, on the shared machine | As % of the simultaneous run of I | 70 | 35 (34-35) | 55 (54-55) | **missed** |
| K, on the shared machine | The same | 70 | 42 (41-43) | 62 (57-65) | **missed** |
| L. Without TLS | Throughput | | | 638 (601-667) | |
| M. TLS to clients and peers, which the baseline lacks | Throughput | | | 508 (484-537) | |
| | As % of the simultaneous run of L | | | 80 (80-81) | |
| N. As F, with a 5 ms commit delay (not the default) | p99, ms | 25 | | 4,555 (3,457-22,544) | **missed** |
| | p99.9, ms | 100 | | 5,734 (4,882-29,229) | **missed** |
| | Other nodes' p99 for 20 s after a SIGKILL, ms | 250 | | 14,942 (5,767-19,661) | **missed** |

### The misses

| Miss | Profile and cause | What was tried |
|---|---|---|
| Throughput of A and B | The target allows 1,333 ns a span, and A takes 1,400. Storing is 210 of that, and 1-minute buckets store ten times as often as the default. See the [roofline](#roofline). B's extra time is in commits and peer traffic, which cost more in all three loads on tmpfs. On the disk, `65db3e0` reached 724 (615-767) in B and 711 (640-728) in A. | [field-compression](field-compression.md), [wake-ups](wake-ups.md), [read-batching](read-batching.md) |
| Disk bytes | By file size, two copies of the requests are 199 bytes a span and two of the index 68. The other 32 are scratch files, Raft logs and stored traces. | [index-encoding](index-encoding.md), [index-replication](index-replication.md) |
| Latency of F and O | A commit waits up to 50 ms to save CPU time, so p50 is 34 to 42 ms, and the median second's p99 is 80 to 106 ms. That leaves out [run 2 of F](#the-runs-of-f), which was overloaded. | [scheduling](scheduling.md#a-share-that-rises-with-the-lag), [store-speed](store-speed.md#spreading-the-burst) |
| F after a SIGKILL | At 70% of three nodes' peak, two nodes get 105% of theirs, so requests queue or are refused. Four of O's five nodes get 88%, and meet the target. | [failover](failover.md) |
| N | On `65db3e0`, the CPU time rises from 1,710 to 2,080 ns a span, of which syncs take 90 instead of 30, and fetching 310 instead of 160. The nodes fall behind and refuse requests. Do not lower the delay on cores this busy. | [read-batching](read-batching.md#latency) |
| RSS | A node has 545 MB, and the target allows about 290. Its live heap is 350 MB: 160 in grown slices, 85 in pooled buffers and 80 in Pebble. The collector adds 125. Much of that does not depend on the rate: C, with 3.5 times the rate and a 5 s lookback, has 108 (107-109) bytes a span. | [assembly-engine](assembly-engine.md#a-second-pass-for-memory) |
| J and K | Each stores about a million traces, whatever the rate. To read them faster, nodes log gzip requests in a larger encoding, so J writes 524 bytes a span against 300 in I. The next table has their profiles. | [store-speed](store-speed.md#result), [link-speed](link-speed.md) |

| Step, ns a span | I | J | K |
|---|---|---|---|
| Encoding requests for faster reads | 0 | 80 | 30 |
| Reading and decoding requests again for their stored traces | 60 | 520 | 440 |
| Raft and Pebble, on three replicas | 280 | 1,140 | 620 |
| Planning, merging and packing | 20 | 270 | 180 |
| Indexes, assembly and its lookups | 430 | 500 | 620 |
| Total, with ingest | 2,800 | 4,870 | 4,140 |

### The runs of F

Steal time is CPU time that the host withheld from the virtual machine. Runs 1 to 3 recorded it only for the whole machine
and for several loads together.

| Run | CPU time, ns a span | p99, ms | For 20 s after the SIGKILL | Failed attempts | Sealed, s | Steal time |
|---|---|---|---|---|---|---|
| 1 | 1,617 | 95 | 358 | 110 | 33 | 54 s in 9 minutes |
| 2 | 2,563 | 29,753 | 38,797 | 230,992 | 121 | 879 s in 13 minutes, with run 3 |
| 3 | 1,859 | 116 | 12,255 | 26,347 | 48 | See run 2 |
| 4 | 1,610 | 134 | 770 | 129 | 34 | 0% of the nodes' cores |
| 5 | 1,731 | 104 | 1,044 | 134 | 33 | 0% |
| 6 | 2,007 | 120 | 451 | 68,901 | 35 | 27% in the warm-up, then 0% |

**Run 2 was overloaded before the kill and did not recover.** It acknowledged 790,000 of 1,160,000 spans/s, and stored its last
complete record 87 s after the bucket closed. The first poll that showed a bucket sealed came at 120.9 s, which the
verifier accepted. Steal time is the likely trigger, but that is unproven. Run 6 had a p99 of 9.3 s if its warm-up is included.

## Method

[Load testing](../docs/load-testing.md#the-benchmark) describes the load and the verification, and
[the journal](benchmarking.md) has the schedule and the discarded runs.

| Machine | Hardware | Loads | Other work |
|---|---|---|---|
| Dedicated | AMD EPYC family 25 (Zen 3), disk of 1.6 to 2.8 GB/s | A to O, peak | Up to four loads at once (five for `65db3e0`), on separate cores, and only one of them on the disk. The exception is I to K, whose nine runs were simultaneous, six of them on the disk, with 9% steal time. |
| Shared | AMD EPYC family 26 (Zen 5), disk of about 700 MB/s | The baseline's I to K, peers | I, J and K at once, on separate cores. Tests kept half of the machine busy, which inflates CPU time and latency. |

- Both are virtual machines with 32 vCPUs, 125 GiB, Linux 6.18, Go 1.26.8 and one ext4 disk, which all nodes share.
- **Cluster.** Three nodes, a 30 s window, 1-minute buckets, a 5 s lookback and 40,000 flows, unless the options differ.
  Every run has a fresh seed.
- **Rates differ between the commits** in A to F, because the baseline writes up to 2.5 times the bytes. A lower rate
  spreads the fixed costs over fewer spans. The [peers](#peers) compare equal rates on one machine.
- **Latency** counts from the scheduled send time, in the measured interval. With the warm-up, which starts a new cluster
  at the full rate, the current p99 is 115 (70-129) ms in A, 67 (66-75) in B, 84 (81-87) in C,
  88 (87-99) in D, 83 (80-85) in E and 121 (97-4,080) in O.
- **Peak** is the rate that three nodes with one core each acknowledge in a closed loop, from one verified run:
  1,657,000 spans/s, with the last record stored 57 s after its bucket closed. F keeps 2.02 (1.87-2.33) of the three cores busy,
  and O 3.68 (3.32-4.13) of five. The peak of five nodes was not measured.
- **The baseline's F understates it.** Its peak of 1,395,000 was measured on tmpfs, and 70% of that overloaded it on the disk.
  At 728,000 spans/s on tmpfs, its p99 was 3,621 (3,391-20,447) ms.

### Commands

Each is `taskset -c CPUS go run ./bench --max-p99 2m --rate RATE` with the options below, and `--no-align` except in I to K.
For the baseline, build its `cmd/flowdedup` with `CGO_ENABLED=0` and pass it as `--binary`. A rate marked * has
`--data-dir /dev/shm`, where a sync costs nothing.

| Load | Rate: current, baseline | Cores: current, baseline | Options |
|---|---|---|---|
| A | 800,000, 250,000* | 8, 6 | `--warmup 70s` |
| B | 800,000*, 250,000* | 8, 6 | `--warmup 70s --protocol http` |
| C | 700,000, 300,000* | 7, 6 | `--warmup 70s --compression gzip` |
| D | 300,000*, 150,000 | 8 | `--warmup 70s --hosts 9000 --batch-size 32` |
| E | 150,000*, 100,000* | 4, 5 | `--warmup 70s --protocol json` |
| Peak | 4,000,000, 4,000,000* | 12 + 3, 4 + 3 | `--warmup 55s --compression gzip --node-cpus 0/2/4 --concurrency 600 --hosts 720` (baseline: 240 hosts) |
| F | 1,160,000, 977,000 | 8 + 3, 4 + 3 | `--warmup 40s --compression gzip --node-cpus 0/2/4 --kill-node` |
| G | 200,000* | 3, 4 | `--warmup 340s --compression gzip --lookback 5m --serve-flag=--pprof` |
| H | 200,000* | 3 | `--warmup 40s --compression gzip --flows 1 --once-only 0` |
| I | 200,000, 200,000* | 3 | `--warmup 30s --compression gzip --bucket 10m --duration 530s --lookback 20s`. The current runs had `--bucket 599653ms`, so that a bucket began with them, and one run of each load was on tmpfs. |
| J | 200,000, 200,000* | 4, 5 | As I, with `--once-only 0.06` |
| K | 200,000, 200,000* | 3, 5 | As I, with `--batch-links 0.2` |
| L | 300,000* | 3 | `--window 10s --flows 4000` |
| M | 300,000* | 3 | As L, with `--serve-flag=--credentials=c/node --credentials c/ingest --api-token-file c/admin/token`, after `flowdedup credentials create c --hosts 127.0.0.1` |
| N | 1,128,000 | 8 + 3 | As F, with `--serve-flag=--max-commit-delay=5ms` |
| O | 1,933,000* | 13 + 5 | As F, with `--nodes 5 --node-cpus 0/1/2/3/4` |

## Roofline

The table divides the current runs' CPU time by their `perf record -g` samples, in ns a span, averaged over three runs.
The scan's floor is its lowest measured cost. The others are rough estimates, scaled to A from costs per byte, commit,
span or record. B, D and E ran on tmpfs.

| Step | Floor for A | A | B: HTTP | C: gzip | D: 32 spans | E: JSON | Cause of A's gap |
|---|---|---|---|---|---|---|---|
| Receive and respond | 165 | 180 | 180 | 130 | 1,220 | 320 | System calls and headers for each request |
| Inflate, or transcode JSON | | | | 540 | | 1,870 | |
| Scan | 125 | 260 | 250 | 260 | 320 | 270 | The same scan takes twice as long at times, apparently when the core's other thread is busy. |
| Compress before logging | 0 | 80 | 70 | | 80 | 80 | It [saves more](field-compression.md#always-on) in peer traffic than it costs. |
| Copy, checksum and commit | 60 | 60 | 140 | 50 | 300 | 190 | |
| Peer traffic | 135 | 160 | 230 | 130 | 350 | 360 | |
| Write and sync two logs | 15 | 40 | 60 | 40 | 70 | 70 | |
| Indexes and assembly | 170 | 280 | 280 | 270 | 370 | 380 | Cache and TLB misses in the trace table |
| Claims, fetching, Raft and Pebble | 40 | 210 | 180 | 360 | 510 | 890 | Reading a whole request for a few traces, and writing each record on three replicas |
| Go scheduler | 0 | 90 | 70 | 80 | 190 | 260 | Thread wake-ups |
| Garbage collection and the rest | 0 | 40 | 40 | 50 | 280 | 110 | |
| Total | 710 | 1,400 | 1,500 | 1,910 | 3,690 | 4,830 | |

The floor is 1,400,000 spans per CPU-second, and A reaches about half of it.

## Peers

All systems received 100,000 spans/s of uncompressed OTLP/gRPC with a 30 s window, in turn, three times. The peers' memory
sets that rate. flowdedup's data was on tmpfs.

| System | Cores | Thousand spans per CPU-second | Added RSS per in-flight span, bytes | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `65db3e0`, 3 nodes | 3 | 291 (215-304) | 285 (285-296) | 28 (28-29) | 55 (55-56) |
| Baseline, 3 nodes | 3 | 84 (70-100) | 418 (397-422) | 4 (3-10) | 416 (313-586) |
| Collector 0.165.0 `tail_sampling`, 1 process | 5 | 53 (49-58) | 7,173 (6,474-9,907) | 6 (4-72) | 12,780 (1,384-14,549) |
| Refinery 3.3.0, 3 nodes | 6 | 27 (25-27) | 6,103 (6,099-6,133) | 8 (8-11) | 241 (102-582) |

At this rate flowdedup does 11 times the spans per CPU-second of the Refinery cluster. The aim is 20 times the 36,000 that
Refinery reached at best in earlier runs, and A is 20.5 (18.4-20.7) times that.

The work differs: the peers acknowledge from memory, keep one copy and select 90 traces a minute by their IDs, and one
Collector does no routing. flowdedup logs every span twice, fingerprints every trace and stores about 37,000 a minute.

The peers' runs cannot be verified.
Refinery's counters show no loss. The Collector stalled and evicted 7 to 8% of the traces in two runs, the first of which
had three cores. With the same settings it reached 79 and 82 in earlier runs, so these figures understate it.

```sh
go run ./bench --rate 100000 --warmup 70s --max-p99 2m --no-align --data-dir /dev/shm

go -C bench/collector build -o ../../bin/collector .
GOGC=200 bin/collector --config bench/collector/config.yaml &
go run ./bench --rate 100000 --warmup 55s --max-p99 2m --endpoint 127.0.0.1:13317 --pid $!

# Three Refinery processes, each with GOGC=off GOMEMLIMIT=6GiB:
go run ./bench --rate 100000 --warmup 55s --max-p99 2m --endpoint "$ENDPOINTS" --pid "$PIDS"
```

| Refinery setting | Value |
|---|---|
| Rules | `DeterministicSampler` with `SampleRate: 10000` |
| `Traces` | `SendDelay: 30s`, `TraceTimeout: 30s`, `BatchTimeout: 1s` |
| `Collection` | `WorkerCount: 1`, `IncomingQueueSize: 300000`, `PeerQueueSize: 300000` |
| `Specialized` | `CompressPeerCommunication: false` |
| `PeerManagement` | `Type: file`, `Identifier: 127.0.0.1`, and the other two nodes as `Peers` |
| `AccessKeys` | A placeholder `SendKey` with `SendKeyMode: all` |
| Telemetry and upstream | Prometheus metrics only. `HoneycombAPI`, every `APIHost` and OpAMP point to a loopback mock. |

Both peers are [tuned](benchmarking.md#tuning-the-peers) to trade memory for CPU time.

## Reads

Times are in ms to the last byte or, for a page, to layout. The nodes have no ingest load, and each gets a query once a run.

```sh
go run ./cmd/flowdedup up --window 1s --bucket 5s --lookback 10s --memory-budget 8GiB &
go run ./bench/reads --repeats 3 --buckets 2 --only 'stream all|by ID'   # the first table
go run ./bench/reads --repeats 3                                         # the second
cd test/interop/browser && npm ci && CHROMIUM=$(which chromium) PAGE_URL=http://127.0.0.1:4380/ node timing.js
```

Two buckets of 40,000 flows, written anew for each of three alternating runs, on 12 cores of the dedicated machine:

| Request | Target | Baseline | Current | Current's slowest | Verdict |
|---|---|---|---|---|---|
| One trace by ID, p99 of 2,002 | 50 | 5 (4-5) | 10 (10-14) | 40 | met |
| List 40,000 flows (41 MiB), a run's median | 500 | 410 (377-460) | 223 (205-246) | 481 | met |
| Stream a bucket with its spans (348 MiB), a run's median | 500 | 1,922 (1,543-1,984) | 456 (414-503) | 3,833 | **missed** in 1 of 3 runs, and by every run's slowest |

Commit `65db3e0` with [a day's store](../docs/load-testing.md#timing-the-reads) of 144 buckets on tmpfs, on 16 cores of the shared
machine. The nodes restart before each of the three runs. A row with several requests shows the slowest kind.
On a store of 20 buckets, most of these queries have [since gained about a quarter](read-path.md#slower-reads-after-e886078).

| Request | Target | A run's median | Slowest | Verdict |
|---|---|---|---|---|
| One trace by ID, p99 of 2,016 | 50 | 17 (17-17) | 69 | met |
| List 40,000 flows | 500 | 481 (473-518) | 988 | **missed** in 1 of 3 runs |
| Stream a bucket with its spans | 500 | 1,356 (1,349-1,357) | 5,070 | **missed** |
| Status, stats, buckets, explain, history | 500 | 17 (16-22) | 114 | met |
| Pages of flows, text search, changes, late spans | 500 | 290 (260-344) | 455 | met |
| Nearest flow, cardinality | 500 | 516 (495-616) | 684 | **missed** in 2 of 3 runs |
| Grafana services, operations and searches | 500 | 535 (530-564) | 723 | **missed** |
| Grafana dependencies | 500 | 873 (841-1,183) | 1,196 | **missed** |
| Web pages | 500 | 462 (453-534) | 740 | **missed** in 1 of 3 runs |

Streaming takes about 4 CPU-seconds of the servers, to decompress and render the traces.
[read-path.md](read-path.md#streaming-a-bucket) has the profile and what was tried. The features behind these reads took
[4.4 to 5.0%](benchmarking.md#cost-of-the-read-features) of the CPU time during ingest at an earlier commit.

## One failed node

Five TLS nodes in three zones on the shared machine, each with a network namespace and tmpfs, under gzip load from
`gen --verify --faults --pair-links 0.01`. Each figure is from one run, and no verified run had a violation or a late span.
Latency is in ms from the scheduled time, on the nodes that did not fail. None of those refused or failed a request.
The machine's speed varied by up to a factor of two, so the rates are only nominally 70% of a closed loop's. Runs at higher
CPU use [failed](failover.md#failed-runs).

One core a node, a 20 s window, a 5 s lookback and 1-minute buckets, on `a42a889`:

| Nodes; spans/s | CPU use | p99; p99.9 | At a bucket's start | p99 for 20 s after a SIGKILL |
|---|---|---|---|---|
| Target | | 25; 100 | 25; 100 | 250 |
| 5; 1,670,000 | 61% | **117; 177** | **152; 207** | 106 |
| The same again | 67% | **110; 173** | **140; 220** | 119 |
| With `--max-commit-delay 5ms`, unverified | 71% | **73; 114** | **85; 135** | |
| 3; 1,000,000, unverified | 51% | **63; 101** | | 121 |

Half a core a node, the rest taken by a busy loop; 700,000 spans/s, 20,000 flows, a 30 s window and lookback and 2-minute
buckets, on `1ce8eed`. The nodes used about 45% of their CPU time before the SIGKILL, and about 70% from then until the last restart.

| Fault | Slowest request; target 1,000 | Highest lag, s | Last lag over 12 s, s after the fault began; target 30 |
|---|---|---|---|
| SIGKILL for 45 s, at a bucket's start | 312 | 17 | 20 |
| Pause for 35 s, followed by a bucket's start | **1,945** | 28 | **65** |
| Partition for 25 s | **1,792** | 26 | **46** |
| Rolling restart, each step after `status --wait` | 378 | 28 | 28 |
| Adding a node, then draining it | 160 | 11 | |

Every bucket was sealed within 40 s of its end. A shorter run on `9bb6e4f` had a 10 s lookback, 10,000 flows in 1-minute
buckets, faults of 20 to 25 s and no rest between them. In the table's order, its slowest requests took 457, **1,421**, **1,281**,
343 and 331 ms. The lag reached 35 s, the pause's lasted **47 s**, and buckets were sealed within 54 s.

## Overload

Single runs of `flowdedup gen --verify --compression gzip --flows 4000 --pair-links 0.01`: 5 minutes at three times capacity,
then 2 minutes at 70%. Three nodes shared one core of an AMD EPYC virtual machine, with TLS, tmpfs, a 5 s lookback and budgets
of 2 GiB of memory and 8 GiB of disk. Capacity is the mean of a closed loop (`--concurrency 200`) over 2 minutes. Other jobs
changed the core's speed by up to a factor of two, so two runs also measured it on a second cluster during the overload,
which is more reliable. Larger clusters were not measured. Rates are in thousands of spans/s.

| Window; bucket | 30 s; 10 min | 30 s; 10 min | 20 s; 1 min |
|---|---|---|---|
| Retries | `--retry-timeout 1ms` | `--isolate-hosts` | `--retry-timeout 1ms` |
| Capacity before; during | 455; not measured, but higher | 703; 592 | 581; 485 |
| Acknowledged | 411 | 414 | 315 |
| Of those capacities (target: 80%) | 90% | **59%; 70%** | **54%; 65%** |
| Last refusal after the overload (target: 60 s) | 13 s | **Not within 120 s**; capacity had fallen to about the load | 8 s |
| Peak memory; disk of a node | 0.73; 4.8 GiB | 0.76; 5.5 GiB | 0.63; 3.2 GiB |

**The throughput target is missed.** [The journal](overload.md#turns) has the verification results, the profile
and the runs with other kinds of retries.

With `gen`'s default retries, an [independent check](independent-check.md#fifth-check-on-one-machine-on-commits-9bb6e4f-and-387308f)
measured **49%** of capacity with 1-minute buckets, and **65%** with the default ones at 2.3 times capacity. In both runs,
**refusals had not ended 2 minutes after the load fell.**
