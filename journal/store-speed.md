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

## Third pass: backlogs and a million flows (shared)

Three nodes and the generator ran on five cores and tmpfs, with gzip and a 10 s window, at load averages of 15 to 320.
The same build varied by up to a third, so only large differences mean much. These runs were not verified, and later
builds include other changes to the server.

### A backlog

`gen --rate 450000 --duration 8s --batch-timeout 1s --flows 400 --once-only 0.75` leaves 403,000 records to store. Times
count from the generator's end, so they include about 5 s until the first report, and closing the windows.

| Build | Stored after, s | CPU µs a record | Written to files and sockets, kB a record | Peak RSS of three nodes, GB |
|---|---|---|---|---|
| Before (e886078) | 32.0 | 245 | 18.2 | 1.8 |
| Each shard merges its own traces, concurrent batches, no shape cache | 24.5 | 203 | 19.2 | 2.6 |
| And larger batches, started by all shards together | 21.8 | 206 | 19.5 | 2.9 |
| Before, alternating with the next row | 28.1, 28.9, 26.6 | 205, 203, 165 | 18.2-18.5 | 1.8-1.9 |
| With everything below | 20.8, 20.1, 18.9 | 139, 133, 132 | 13.2-13.5 | 2.3-2.6 |

A request is read 1.05 to 1.3 times while an interval fits in one batch of 12,288 claims a shard, and 2.1 to 3.2 times
in this test, where it does not. Serving the oldest call first was not built: a leader that is ahead would run while the
other merges, and they would stay out of phase. So the shards wait for each other, for half an interval at most.

Incomplete shapes are in the same requests as their interval's complete flows. At first they always shared that batch,
which let them add to the lag that drives refusal. They now share it only if they are at most three for each complete
flow, and the shard has at most two intervals to store. That gain was not measured.

### The cost of a record

The same test with `--once-only 0.2`, one run each. Each row adds to the one before.

| Change | µs a record | Allocated, kB | Written, kB |
|---|---|---|---|
| After the backlog changes | 250 | 56 | 16.3 |
| Copy messages that are already normal; reuse extraction buffers | 249 | 50 | 16.9 |
| Build shapes in reused memory | 225 | 50 | 16.6 |
| Blocks as attached rows of the Raft entry; presized batches | 206 | 41 | 10.8 |

The generator's spans have a field out of order, so only their resources skipped rewriting. Copying runs of attributes,
prefetching fragments and sorting by an inline key followed, and were not timed apart.

Pack files outside Pebble would save one more write of each block. They were not built, because they need their own
snapshots, syncs and repair.

The shape cache filled with once-only flows for hours. Building a shape went from 18 to 8 µs in the profiles, so the
cache was deleted. No soak was run in this pass.

### Where a million flows cost more

Wrong guess: that requests were inflated several times. At 200,000 spans/s with 5.6% once-only traces, each is read 1.05
times. But the second pass had five times as many winners in a request, and a small store:

| Cost | Second pass, µs a record | At that density, or after 700,000 flows | Now |
|---|---|---|---|
| Extraction, three quarters of it inflation | 17 | 89 | 82 |
| Counting claims: past 32,768 flows a shard, a `Get` on each replica | about 2 | 26 | 10, through one iterator |
| Flush and compaction | 19 | 37 | 31 |
| Background garbage collection | 18 | 19 | 12, and 8 with counts free of pointers |

The last three rows are single profiles of `bench --rate 110000 --flows 400 --once-only 0.75 --bucket 6h --warmup 66s`,
whose 20 s took 54.4 CPU-s before and 45.3 now.

Memtables went from 32 to 16 MiB to save memory, which costs part of the gain in compaction. **A 96 MiB block cache
failed.** Pebble counts queued and pinned memtables against it, seeks read their filter blocks again, and the same 20 s
took 67 CPU-s. With 160 MiB and iterators of at most 512 seeks, the next run took 36.

| 30 s at 200,000 spans/s and 400 flows, one run each | No once-only flows, CPU-s | 5.6% | Throughput |
|---|---|---|---|
| Before | 12.9 | 30.7 | 42% |
| Now | 14.9 | 28.7 | 52% |

70% is still missed. It allows about 6 extra CPU-s here, and reading every request a second time takes 4. A 10-minute
run used 0.85 cores in its fifth minute and 1.2 in its eighth. It was stopped in the ninth, because it had outgrown its
share of the tmpfs.

## Fourth pass: overload (shared)

Three nodes on tmpfs with gzip, on five cores of a machine at a load average of 20 to 45. Runs are single and unverified
unless noted.

### Requests that were read several times

Under overload, extraction took 15 to 26% of the core, at least as much as the rest of storing. There were three causes:

- A shard that was two intervals behind stopped sharing its fetch with incomplete shapes.
- Below 256 claims an interval, each shard cut its backlog at other times, and did not wait for the others.
- A node waited 250 ms for its shards' jobs, but on a saturated core they can be further apart.

Now a batch is one interval from 16 claims on, and takes up to three incomplete shapes for each flow. They
get their own commit, after the complete flows. A node waits for a shard that has yet to store the interval, for half an
interval at most.

My first version took the oldest shapes, whatever their age. A review found that a backlog of shapes then shares no request,
and only adds to the lag that drives refusal. They may now be two intervals older at most. The runs below precede that fix.

I logged every extraction, with 1,000,000 spans/s offered to three nodes on one core, 4,000 flows and 1-minute buckets.
Throughput varied twofold with the machine's load, so only the ratio means anything.

| Build | Reads | Distinct requests | Ratio |
|---|---|---|---|
| Before | 28,681 | 20,884 | 1.37 |
| The first two causes removed | 40,009 | 32,173 | 1.24 |
| All three, and later changes to admission | 25,232 | 20,880 | 1.21 |

A fifth of the requests are still read twice. The gain in acknowledged throughput was not measured apart from admission.

Inflating only up to the last needed span was not built. A `schema_url` follows the spans of its resource, so the whole
resource is needed, and an SDK sends one resource a request.

### The cost of a record

`gen --rate 120000 --duration 200s --once-only 0.27` stores 1,007,000 records, so a CPU-second is a microsecond a record.
Each gain is that change's part of the profiles, from two clusters side by side except for the allocations.

| Change | Step | Before | After |
|---|---|---|---|
| Log gzip requests as FieldLZ while most are read again | Decompressing and reading, scanning, logging | 46.9 | 39.2 |
| Copy a message whose fields only need reordering, instead of three passes | Merging | 10.4 | 6.3 |
| Look up only the representatives that have links | Link worker | 5.1 | 1.1 |
| A bitmap of folded flows saves the lookup of a new flow's counts | Applying reports | 13.4 | 11.1 |
| Pooled blocks and reusable batches: 29 instead of 36 GB allocated | Collector | 8.0 | 6.2 |
| Compact level 0 after 16 flushes instead of 6, and rewrite fewer blob files | Flushes, compactions, the leader's seeks | 47.7 | 39.1 |
| All, with ingest | Total | 233 | 195 |

FieldLZ costs about 80 ns a span to encode and 55 more bytes on the network and on each disk, and saves about 460 ns for
each read. On tmpfs that breaks even at about 0.5 reads a request. The average over a minute keeps it off for ordinary
bucket starts. With 128-link batches it starts too late to gain much. Less frequent compaction costs 30 MB of RSS in this
run, and up to 10 more tables for each seek.

One Pebble store with the same rows and no Raft gave these figures:

| Options | CPU-s | Tables rewritten, MB |
|---|---|---|
| 6 flushes a compaction | 21.8 | 1,216 |
| 12; 20 | 22.0; 17.5 | 1,022; 868 |
| A base level of 16 instead of 64 MiB; and a level multiplier of 5 | 22.8; 20.9 | 1,644; 1,423 |
| Memtables of 48 instead of 16 MiB | 14.0 | 698 |

Larger memtables are best, but would add 64 MB to every node, which already misses its memory target.

### Result

Rows I to K of the benchmarks at a thirtieth of their bucket and flows, with a 5 s window, on a dedicated machine. Three
alternating verified runs, in thousands of spans per CPU-second. The commits differ in other changes too.

| Load | d3790bf | As % of I | cc86410 | As % of I |
|---|---|---|---|---|
| I | 361, 377, 369 | | 347, 409, 382 | |
| J | 222, 218, 216 | 62, 58, 58 | 234, 280, 255 | 68, 68, 67 |
| K | 257, 263, 252 | 71, 70, 68 | 261, 298, 264 | 75, 73, 69 |

Row C, shortened likewise, kept its 164 peer bytes a span, and wrote 292 instead of 293. Short runs have a small store, which
favours both ratios. At full length, beside I on five shared cores, one verified run each gave **61% for J (194 against 319)
and 69.9% for K (273 against 391)**. K's run is doubtful: J's verifier shared the cores in its first minutes, and p99
was 2 to 3 s in both clusters. J sent 263 peer bytes a span, against 165 in I.

| J's extra cost | µs a record | Estimated floor | Why it stays |
|---|---|---|---|
| Logging as FieldLZ | 23 | 13 | A record has 106 other spans around it |
| Reading, decoding and walking every request | 37 | 20 | Likewise |
| Lookups, merging, shape and packing | 34 | 12 | Several passes over 3 kB that is not in the CPU's cache |
| The leader's rows and flow lookup | 10 | 2 | A seek in every level |
| Applying on three replicas | 27 | 10 | Four rows, each in the batch's index and the memtable, and the map of counts |
| Raft, its log and peer traffic | 24 | 10 | 2 kB on each replica, copied about eight times |
| Flushes and compactions | 44 | 12 | Keys are random, so each row is rewritten about four times |
| Collector and the rest | 14 | 0 | |
| Total | 213 | 79 | 70% allows 134 |

No step is dominant any more. The next large gain needs another registry format: fewer rows a record, and packs outside Pebble.
For K it needs a linked trace to be stored once for all shards, instead of about four times.
