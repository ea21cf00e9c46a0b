# Running the benchmarks

## Problem

Every target needs three runs of two commits, and a third of them last over ten minutes. To finish in an hour on two
machines, clusters had to run side by side.

## What failed in the first attempt

- **Large data on tmpfs.** Seven clusters with about 100 GB on tmpfs stalled a whole virtual machine: one cluster's cost
  rose from 2,500 to 155,000 ns a span.
- **A repeated `--data-dir`.** The first value won, so runs meant for tmpfs filled the disk. Nodes refused requests at
  their reserve, but other clusters used that space, and some nodes then exited on a failed Raft write.
- **Cores budgeted without slack.** A gzip generator takes 2,400 ns a span on free cores and about 4,400 on saturated
  ones. Six clusters on 12 cores fell behind, and each refused generator then held 9 GB of queued requests.
- **The benchmark's lookback is 5 s**, also with 10-minute buckets, so memory needed runs of its own.
- **Verifying a million records** takes about 500 CPU-seconds, even after moving spans instead of copying them and a faster
  JSON decoder, which together took the comparison from 40 to 25-30 µs a span on a busy core.

That attempt measured `fa56768`: 554, 574, 507, 227 and 175 thousand spans per CPU-second in A to E, a p99 of 598 ms in F,
where the nodes shared two cores, 288 bytes in G, and 44% and 58% in J and K. G had one run, the baseline lacked runs in I to K,
the long rows did not alternate, and the peak was not verified. Its profile also counted the logs' syncs as Pebble's,
because they go through Pebble's `vfs` package.

## The second attempt

This measured `65db3e0`. Cores, disk and memory were assigned to each run beforehand, and the schedule was rehearsed with shortened times.

| Machine | Baseline's turn | Current commit's turn |
|---|---|---|
| Dedicated | 8 minutes. G throughout. N, which is a current run; then B, C, E and H; then A, D and F; then the reads. | 10 minutes. G, and F with H, L and M on tmpfs; then A; then B; then C, D and E; then the reads. |
| Shared | One bucket: I, J and K | One bucket: I, J and K, and beside them the four systems of the peer table in turn |

A run is sealed and verified on other cores while the next one starts.

- **A closed loop finds the peak** in one verified run. An open loop above capacity drops requests, which tears traces and
  lowers the result.
- **The verifier replays on four cores**, so that a run ends before the next minute. Its gain alone was not timed.
- **The baseline sustains J and K** on five cores and tmpfs. Its earlier collapses came from shared cores and a full disk.

| Failed or disturbed | Cause | In the cells |
|---|---|---|
| The first run of each commit beside the peers was interrupted. | I, J and K took 31 GB of disk, more than estimated, and these runs exceeded the total budget. | No. Their later runs used tmpfs, and one pair was repeated between the second and third rounds. |
| The baseline's second runs of I, J and K | Another job used nearly all memory for 75 s. I's p99 was 2.9 s. | Yes |
| The Collector's first two runs stalled for over 10 s at a time, and evicted 7 to 8% of the traces. | I blamed the first run's three cores, but five changed nothing. A third of its CPU time was system time. The cause was not found. | Yes |
| p99 of 557 to 1,712 ms in the current C, D and E | I had budgeted the disk's bandwidth, but not its latency under three clusters' simultaneous storing. One run with only C on the disk gave 105, 109 and 121 ms. There was no time to repeat them apart. | Yes |
| Refusals in every run of F and N | With a core for each node, a kill leaves 105% of capacity on the others. With two shared cores, as in the first attempt, it left all the CPU time. The baseline's peak, on tmpfs, cost 2,660 ns a span, against 6,300 or more in C. | Yes |

F and N are far worse than the 20 to 30 s runs of [scheduling.md](scheduling.md) at the same rate, which had a 10 s window and no
verification. The difference was not explained. In the first rounds on the shared machine, the host withheld up to 4% of the CPU time.

Queries of the 144-bucket store took up to twice as long as in the first attempt: 873 ms against 496 for Grafana's
dependencies, and 481 against 338 for the listing. The block cache is smaller now, and this store was 50 minutes older
than the queries. The builds were not compared on one store, so the cause is unknown.

## The third attempt

Priority, admission, storing and large reads had changed, and there were 70 minutes on one machine at a time. It was a fresh
Zen 3 machine for each of three parts. Each first wrote up to 94 GiB to tmpfs and deleted it, so that the host's page faults
would not fall into a run. The gain of that alone was not measured.

| Part | Commit | Schedule; the load on the disk is bold |
|---|---|---|
| 1 | `a42a889` | I, J and K with three seeds each, all at once, two sets on the disk. Three alternating runs of the reads. |
| 2 | `9bb6e4f` | Both peaks. Then three rounds: **F**; O and **the baseline's F**. |
| 3 | `9bb6e4f` | Three rounds: **F** and the baseline's C and E; **C**, D, E and the baseline's B; **A**, B and the baseline's A. |

Buckets are aligned to Unix time, so a 10-minute run waits up to 10 minutes. Among the 400 lengths just below 600,000 ms, one
had a bucket that began within 2 s.

| Median | `65db3e0` | Now | Comparable? |
|---|---|---|---|
| A, thousand spans per CPU-second | 711 | 739 | The ranges overlap. |
| B | 724 | 684 | No: disk against tmpfs. Commits and peer traffic took 370 instead of 210 ns, and rose in D and E too. I had expected tmpfs to be cheaper, as it was for the baseline. |
| C; D; E | 481; 234; 182 | 517; 273; 206 | Partly: they no longer share the disk. |
| Their p99, ms | 934; 778; 639 | 84; 92; 85 | That is mostly the schedule: one run of `65db3e0` apart had 105 to 121. |
| Peak, thousand spans/s; its last record, s | 1,612; 40 | 1,657; 57 | One run each. The unchanged baseline went from 1,040 to 1,395, so a single peak is unreliable. |
| F's p99; after the kill, ms | 1,262; 5,833 | 118; 907 | Yes, but the worst run is far worse: 29,753 against 1,614. |
| J; K, % of I | 55; 62 | 56; 61 and 75 | Another CPU model. K's 75 is on tmpfs. |
| J's disk; peer bytes a span | 457; 212 | 524; 261 | Yes. This is the cost of logging gzip requests as FieldLZ. |
| Streaming a bucket; p99 of a trace by ID, ms | 701; 8 | 456; 10 | Yes. The baseline went from 1,623 and 4 to 1,922 and 5. |

| Failed or disturbed | Cause | In the cells |
|---|---|---|
| One run of K was interrupted after 4 minutes. | Six clusters filled 78 GB of disk, where I had estimated 62 from `65db3e0`. The five others on the disk had a p99 of 1.2 to 1.3 s. | No |
| F's second run was overloaded, and the run of O after it gave up 0.5% of its spans outside the measured time. | Probably steal time, which I had not recorded per run. The scan took 323 ns for each acknowledged span, against 231 to 286, and a disk flush 1.0 ms, against 0.1 to 0.3. | Yes |
| F's sixth run refused requests. | The host withheld 33% and then 20% of the nodes' cores in the two halves of the warm-up. This cluster recovered. | Yes |
| All three runs of the baseline's F were overloaded. | I moved them to the disk to leave the memory to O, but kept the peak from tmpfs. | Yes |

After that second run I added three runs of F with steal time per core, and kept all six. They took B's turn on the disk and
the cores of the baseline's D. The two commits did not run F on the same slowed host, so it is unknown whether `65db3e0` would
have recovered. The kills fell 41, 5, 35, 57, 49 and 50 s into a bucket. Storing begins at 30 s, which may explain the third run's
12 s. O's fell at 48 to 51 s, so **O does not cover a kill while a bucket's start is stored**.

## Tuning the peers

Both peers trade memory for CPU time. These are single uncompressed runs at 20,000 spans/s on an overloaded machine,
where the last three had request timeouts:

| Tuning | Spans per CPU-second | Added RSS per in-flight span, bytes |
|---|---|---|
| Collector, one shard, default Go runtime | 56,200 | 3,670 |
| with `GOMAXPROCS=4` | 56,900 | 4,700 |
| and `GOGC=300` | 82,000 | 8,470 |
| and `num_shards: 4` | 78,200 | 9,030 |
| Refinery with default workers, batching, peer compression and Go runtime | 8,900 | 6,030 |
| with the settings above and `GOMAXPROCS=4` | 20,400 | 6,150 |
| and `GOGC=300` | 23,300 | 9,720 |
| and `GOMAXPROCS=2`, without metrics | 26,100 | 11,630 |

With one shard, `GOMAXPROCS=4`, `GOGC=off` and `GOMEMLIMIT=16GiB`, the Collector did not sustain 100,000 spans/s.

## Cost of the read features

This was measured before `aff8c3d`. The limit for the features behind these reads is 5% of server CPU.

```sh
mkdir profiles
go run ./bench --window 5s --cpu-profiles profiles --data-dir /dev/shm \
  --serve-flag=--export-endpoint=http://127.0.0.1:15900    # an HTTP server that discards the body
go tool pprof -traces -lines profiles/*
```

The load is 300,000 spans/s in 40,000 flows, on the same machine at a load average of 32 to 49. The window is 5 s
instead of 30 s, so that the data fits on tmpfs. The table has shares of all samples in three verified runs, which
gave 224,000, 205,000 and 171,000 spans per server CPU-second.

| Feature | Stacks that contain | 1-minute bucket, % | Scaled to 10 minutes, % |
|---|---|---|---|
| Error counts and histograms | `Histogram`, `addDecision`, `readCounts`, `appendCounts` | 1.3, 1.3, 1.1 | 1.5, 1.5, 1.3 |
| Flow history | `loadFlows`, `addBucket`, encoding of the flow row | 0.3, 0.2, 0.3 | 0.04, 0.03, 0.04 |
| Shapes | `getShape`, writing of the shape pack | 0.3, 0.3, 0.2 | 0.03, 0.03, 0.02 |
| Export, which is off by default | package `export`, its HTTP client, `listAdditions`, `getTraces` | 3.2, 3.1, 2.8 | 0.4, 0.4, 0.3 |
| Total | | 5.0, 4.8, 4.4 | 1.9, 1.9, 1.6 |

The last column is calculated: it divides all work per record by 10, in the total too (history, shapes, export,
materializer, trace fetches and Pebble). A profile cannot attribute garbage collection or Pebble's writes to a
feature, so the shares omit them. For the whole server, each is about 6% of the samples.
