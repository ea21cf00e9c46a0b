# The cost of storing

## Problem

The first registry stored a row per trace and checked every row for existence while applying. It was correct, but
40,000 representatives cost 24 CPU-s over three nodes. With 20% of traces linked, a bucket took 112 s to seal, and
with gzip clients none sealed.

All figures are single runs with three nodes on one machine, so they are indicative. "Shared" is a heavily loaded
32-core machine. "Quiet" is an 8-core virtual machine that also ran the generator.

## Point reads (shared)

I had assumed 3 µs for a Pebble `Get`. With many groups in one store, every flush overlaps every table, and a `Get`
opens one table in each level: 42% of all CPU under linked traffic.

| Change | Share of CPU in reads | Share in applying commands |
|---|---|---|
| A `Get` for each member, link and trace | 42% | 43% |
| One scan per small group, and sorted batches on one iterator | 20% | 20% |

## Packs and blind writes (shared)

40,299 new flows, all versions side by side. The same traffic with 20 flows costs 4.4 CPU-s, which is subtracted.

| Version | CPU-s |
|---|---|
| A row per trace, shapes in headers, existence checks on every replica | 24.4 |
| Compressed packs, rows prepared by the leader, one fetcher per node | 10.4 |
| And 64 MiB memtables | 8.7 |
| And no Pebble compression | 8.2 |

The second row is several changes that depend on each other, and a faster `MergeFragments`; I did not time them
apart. A pack has a random ID, so racing writers never share a row and no replica checks for existence. The price is
that a trace which is both a representative and a linked trace can be stored twice in a shard. Memtables of 64 MiB
raised the store from 132 to 626 MB on disk, so their limit is 32 MiB.

## Recurring flows (quiet)

200,000 spans/s for 60 s with 15 s buckets, which stores 136,000 to 146,000 representatives. Each row adds to the
one before. The total includes ingest and assembly.

| Change | Total CPU-s | Flush and compaction | Fetcher |
|---|---|---|---|
| Packs | 141.0 | 22.2 | 12.7 |
| Cache shapes by fingerprint | 127.8 | 19.4 | 8.5 |
| 32 MiB memtables | 115.4, 115.9 | 8.8, 10.2 | 8.9, 8.6 |
| No Pebble compression, rows grouped by table, presized merge buffer | 103.6 | 7.3 | 8.0 |
| `L0CompactionThreshold` 12 | 104.4 | 4.7 | 7.9 |

The last change shows in the profile but not in the total. Fetcher, applying, compaction, extraction and log writes
now add up to about 8 CPU-s per 40,000 flows, before garbage collection. The goal was 6. What remains is flat: four
rows per record on each of three replicas, and normalizing each trace once.

A bucket with 1,007,462 flows, sent in 45 s, verified with no violation and sealed 33 s after its end (10 s window),
with 753 MB of peak memory per node. Acknowledgement p99 was 401 ms in that run.

## Linked traces (quiet)

A linked trace costs the decompression of each request that holds one of its spans. With 1-minute buckets and 20% of
traces linked, a bucket stores about 750,000 linked traces from 23,000 requests. Each shard fetched on its own, in
group order, so a request was inflated up to 80 times.

- One fetcher per node merges its shards' jobs in time order, plans hold 48,000 members and links, and the link cursor
  moves four intervals at a time. At 200,000 spans/s with gzip for 45 s: 645,121 linked traces, no violation, sealed
  17 s after the bucket's end.
- That short run misled me. Over 150 s the backlog grew to 75 s, and a 3-minute run with five nodes on 8 cores sealed
  141 to 215 s after the end. A fetch of 32,768 spans covers a few seconds of window starts, but its stragglers lie in
  a whole window of requests.
- Fetches of linked traces now take up to 524,288 spans, by the memory budget, and wait longer for the other shards.
  The backlog stayed between 20 and 50 s for 150 s, with the machine nearly saturated. Extraction took the same CPU
  for about a third more fetcher work. Peak memory rose from 881 to 1,271 MB per node. The two runs were on different
  machines and were not verified.

Extraction is still 27% of the CPU in that run. A cache of inflated requests was not built: covering one window
needs hundreds of megabytes per holder at this rate, and with 10-minute buckets few requests are read twice.

## Second pass: allocation (shared)

Three nodes and the generator on three cores, data on tmpfs, load average 25 to 45, not verified:
`gen --rate 100000 --duration 20s --flows 20 --once-only 0.3` with a 10 s window, which stores 86,000 new flows. CPU time
is the sum of the nodes' profiles. The same traffic without new flows takes 6.0 to 7.8 CPU-s, and 6.9 is subtracted for
the last column. Runs alternated, and each row adds to the one before.

| Change | CPU-s | Allocated, GB | µs a record, median |
|---|---|---|---|
| Before (b162fa4) | 24.8, 24.1, 24.8 | 6.9 | 207 |
| Presized and retained Pebble batches (reverted) | 26.6, 24.7, 23.9 | 6.9 | 206 |
| One merger and shape builder for a batch, rules compiled once, fragments sized before copying | 22.0, 23.9, 20.7 | 5.5 | 175 |
| Responses sized once and recycled, one sort for all queued jobs, no second validation | 20.1, 21.5, 19.6 | 4.9 | 153 |

The last two rows are several small changes each, which I did not time apart. With `--flows 3000 --batch-links 0.2`,
together they took the cost of links from 151-160 to 101-143 µs for each stored trace.

| Step | µs a record | Estimated floor | Why it stays |
|---|---|---|---|
| Flush and compaction, three replicas | 19 | 5 | The Raft log is flushed as well as the rows, and Pebble copies each blob block twice |
| Applying, three replicas | 19 | 10 | Four rows, each inserted into the batch's index and into the memtable |
| Garbage collection | 18 | 0 | 52 kB allocated a record, about half of it inside Pebble and Raft |
| Extraction | 17 | 8 | A whole request is read for a few traces |
| Write-ahead log and Raft | 16 | 8 | |
| Normalizing | 14 | 7 | Validating and rewriting are two passes |
| Shape | 15 | 3 | Only for a flow that is not cached |
| Lookups, claims and links | 16 | 4 | CBOR, and a scratch block for each trace |
| Packing | 10 | 4 | |
| The rest | 9 | | |

A bucket keeps 70% of normal throughput if its extra work is at most 3/7 of the normal work. For 1,000,000 flows at
153 µs, that needs 357 CPU-s of normal work in the bucket: 360,000 spans/s at 600,000 spans per CPU-second. This is
calculated; the 10-minute rows were not run in this pass.

Writing a batch's traces in fingerprint order was reverted too. Once listings read blocks in order themselves, streaming
43,000 records took 1.0-1.3 s with and without it.

### Spreading the burst

The first interval of a bucket has a winner in nearly every request, so the holders read all of them at once.
[paced-extraction.patch](experiments/paced-extraction.patch) spreads those reads over the following interval, which
makes a record readable up to 4 s later. It is not applied, because its gain did not exceed the noise of a shared machine.

| Acknowledgement p99 in ms, 25 s buckets | Load average | At once | Paced |
|---|---|---|---|
| 100,000 spans/s, disk, 3 cores | 28-35 | 85, 77, 93 | 78, 82, 87 |
| 220,000 spans/s, disk, 3 cores | 26-59 | 109, 109, 134 | 125, 99, 154 |
| 220,000 spans/s, tmpfs, 6 cores | 27-130 | 68, 61, 60 | 59, 75, 53 |
| 220,000 spans/s, tmpfs, 3 contended cores | 64-115 | 2,916, 397, 1,245, 175 | 688, 451, 868, 217 |

With 20 flows, and so no burst, the third row gave 67, 50 and 47 ms. The patch may still pay at a rate where the burst
saturates the disk, which was not tested.
