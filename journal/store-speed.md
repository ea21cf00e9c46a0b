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
