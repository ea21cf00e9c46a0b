# From a winning claim to a pack

## Problem

After [segments](store-segments.md), a stored trace cost about 90 µs, against a target of 35. About half of that came before
the pack: looking up the trace, extracting, merging, describing and compressing it. In an overload, extraction alone took 9 to
34% of a one-core node, because torn shapes have one winner in nearly every request.

Unless noted, figures are single runs on a shared 32-core machine at a load average of 30 to 110, where a loop takes two to
three times as long as on an idle core. Most builds ran side by side, but the profiles of whole nodes are from different times.

## Floor

Estimates for a trace of 7 spans, 3 kB and four requests on an idle core.

| Step | µs | What bounds it |
|---|---|---|
| Three lookups: window, incoming links, late mark | 0.6 | A cache miss each, and a share of a checkpoint block |
| Skipping other traces' rows | 0.003 a span | Each row's offsets depend on the previous row's |
| Rebuilding and sending the spans | 1.5 | Four copies, two of them through a socket |
| Joining the fragments | 0.3 | One copy from memory |
| The shape | 2 | One parse of each span and resource |
| S2 | 2.4 | Measured |
| Total | 7 | With 6% winners, 0.3 more and a read of the whole log |

## Changes

`BenchmarkStoreTraces`, in the Collector's field order: the fastest pass, in ns for each span of the requests.

| Step | Generated, before | After | Captures, before | After |
|---|---|---|---|---|
| Extracting one trace of each request | 20 | 11 | 62 | 58 |
| Extracting all traces | 523 | 319 | 869 | 375 |
| Merging | 1,572 | 199 | 2,476 | 328 |
| The shape, as a difference | 1,586 | 1,408 | 1,463 | 1,423 |

**Extraction.** A profile of an overloaded one-core VM had three similar parts, and none was the checksum.

| Cause | Change |
|---|---|
| A direct read for each request | The calls share ranges of 448 KiB, and one read covers the requests that are within 64 KiB of each other. After a failed read, each is tried alone. |
| Each epoch's definitions, about 2 MB, were decompressed again | Entries are cached by stream, generation and ID, so only a record with a new one is read. |
| Every row was decoded, and each trace had a growing buffer | Rows are only skipped, and the selected ones are rebuilt trace by trace into one buffer. A span is its template's example with the values written over it. |

With 6% once-only traces on a disk, the holders' time fell from 1.16 to 0.43 CPU-s for about 37,000 records, in runs at different times.
The three were not timed apart, and the VM was not measured again. A sparse read of the captures hardly gained, because it
decompresses the request's whole literal column. Smaller blocks would enlarge every log to speed up a rare read, so it stays.

**Traces are stored as received.** Normalizing was a quarter of this path, and few stored traces are ever read. If the fragments
have exactly the assembler's count of distinct spans, none is a copy, so they are only concatenated. A trace with copies or lost
spans, one above 128 KiB, and any in a cluster of format 3 take the merger as before. The size limit bounds a reader's memory,
since repairing UTF-8 can triple a string. Compressed packs grew by 1.3%, or 0.2% for the captures.

The readers pay for it:

| Converting a stored trace to JSON | ns a span |
|---|---|
| From the normal form, as before | 1,680 |
| Normalizing first | 3,300 to 3,440 |
| **A renderer for any encoding**, which shares the normalizer's index of fields | 1,980 to 2,180 |

The export, dumps, searches in spans and Grafana's routes normalize first, at the cost that storing had.

**The shape** allocates 0.05 times a span instead of 2.8. Its gain is uncertain: a tenth in that run, 40 to 70% in a noisier one, and
15 to 11 µs a record in the nodes' profiles. What remains is
a flat profile of parsing, three small sorts and the encoding. Describing spans from their templates would need the holder to
send labels, and was not built.

**Lookups** are sorted by partition, and the owner keeps that partition's checkpoint blocks during a request. In a burst of 260,000
linked traces, scanning fell from 1.83 to 0.97 CPU-s. In the same burst, reading link targets in one batch instead of through a
cache of blocks saved 0.3, and filtering a scan's targets again after the filter's first build about 0.6.

| Codec: bytes a span; ns a span | Generated | Captures |
|---|---|---|
| S2, blocks of 32 KiB | 160; 729 | 162; 912 |
| S2, 64 KiB | 152; 706 | 131; 806 |
| MinLZ 1.3.3 at level 1, 32 KiB | 151; 681 | 154; 868 |
| MinLZ at level -1, 32 KiB | 168; 520 | 180; 627 |

None was worth a new format or a larger block for each read of one trace. So these changes store no fewer bytes.

## Result

4b42baf alternated three times with itself without these changes, on a dedicated 32-core AMD EPYC machine that ran nine loads
at once. Each is `bench --no-align --window 5s --lookback 10s --warmup 14s --duration 16s --compression gzip --encoder collector`
with buckets of about 16 s, relative to the same load without its last option. The host withheld 24 CPU-s in the first run
without the changes. A dash is a run whose verification exceeded my time limit. The others had no violation.

| Load | Measure | Target | Without | With |
|---|---|---|---|---|
| `--rate 60000 --flows 400 --once-only 0.75`, tmpfs | µs for each record | 35 | 119, 76, 70 | 70, 60, - |
| `--rate 40000 --profile capture --once-only 0.75`, tmpfs | The same | 35 | -, 85, 83 | 74, 59, - |
| `--rate 200000 --flows 2000 --once-only 0.06`, tmpfs | µs for each further record | 60 | 177, 115, 115 | 106, 102, 100 |
| The same on a disk | The same | 60 | 237, 178, 162 | 141, 130, 132 |
| `--rate 200000 --flows 2000 --batch-links 0.2`, tmpfs | % of normal throughput | 90 | 54, 67, 64 | 69, 69, 68 |

**All three targets are missed.** Buckets of 16 s store the groups twice as often as the 30 s that gave 78% before. In a profile of
the first load on the shared machine, this path fell from about 60 to 33 µs: the shape 11, S2 7, extraction 5, lookups 4,
and 2 each for joining, attribution and the rest. That is about twice the floor at that machine's speed.

## Sharing linked traces: not built

A node's shards already share the fetch. Sharing the join too would now save under 1 µs of a member's 60, and each shard compresses
its own pack. Storing a linked trace in one shard only would save an estimated quarter of that 60: lookups, lists and the
index remain for each group's shard. That would not reach 90%, and a group's commit, read and expiry would each depend on a second shard.

## A memory budget of 128 MiB

The [sixth check](independent-check.md) saw one bucket sealed after 137 s. I reproduced that with three nodes of two processors, a
window of 2 s, buckets of 5 s and a lookback of 10 s, 60 s of `gen --flows 2000 --batch-size 128`, and disks emptied after 15 and 40 s.
These runs were not verified.

| Load | Longest time to seal, bc0a6aa | Now |
|---|---|---|
| `--rate 6000 --once-only 0.3 --batch-links 0.3` | 58 s, with up to 2,107 collections a node | 17 s, 354 |
| `--rate 2000 --flood unique-names,hub --flood-ratio 0.1`: 23 million memberships | Over 140 s, 1,778 | 40 and 38 s, 388 |

"Now" includes other work on the buffer pool, the meter and unapplied Raft entries, which held most of the heap. The materializer had these causes:

| Cause | Change | Gain |
|---|---|---|
| Fetches, chunks, plans and link samples had lower limits of several times its share of 8 MiB, plans and samples for each shard | They follow the budget. | The highest heap goal fell from 98 to 79 MiB. **Sealing got no faster.** |
| A hub that outlives the lookback has provisional edges. Each plan opened an iterator for each source and bucket to find leaves. | One iterator for each bucket and page of links | With the next row, at 3 GiB: 150 to 94 CPU-s |
| Each member beyond a group's first 1,000 counted as a new trace in its plan | Every 16th does. | |
| With the smaller plans, one page of a hub's sources filled a plan, so each group took its own | A page is a third of a plan. | 105 s to 40 s |

The smaller plans also made the lookup cache evict each prediction at once, which the test of an endless chain caught. A full
cache now stays until it misses.

The peak resident size under these loads is still 164 to 172 MiB, down from 175 to 200, and so above that budget.
