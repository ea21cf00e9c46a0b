# Paying for a batch, not for each record

## Problem

A stored trace cost 130 to 210 µs of CPU time, and [three passes of tuning](store-speed.md) had left the profile flat. A
record was four Pebble rows on three replicas, and a membership one more. Two inputs were far worse than linear: flows
that link to one hub, and a large resource, which was copied into every trace of its request.

Unless noted, figures are single runs of three nodes on tmpfs, on a shared 32-core machine at a load average of 25 to 50.
Builds ran side by side, so ratios mean more than microseconds.

## Segments

Headers, counts, flows and the trace index are lists of immutable sorted [segments](../docs/formats/registry.md#segments),
whose pages are Pebble rows of 8 KiB. The leader builds three segments for a batch, and merges eight of a size into one.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where segments live | Ordinary rows in Raft commands | Attached rows save a write, but a merge deletes them within a minute, and a replica that had missed their entry would then need a snapshot of the whole shard. Files need their own syncs, snapshots and repair. |
| Who merges | The leader, in commands of 1 MiB | Each replica: three times the CPU time, and a merge of a week's index would block applying. |
| Unsealed buckets | Segments too, with a Bloom filter for each 8,192 keys | A table in memory until sealing: its size is the user's number of flows. The pointer-free table of counts stays at 32,768 flows, and is flushed as one segment. |
| A flow's history | Each batch adds its buckets, and reads and merges take the union | Rewriting the flow: a read for each record, and up to 3 kB for an intermittent flow. Expiry now changes no entry. |
| A group's growth | A header row that overrides the segment, computed by each replica | Rows from the leader: one member with a million links exceeds a command, and its rows cannot be staged. |
| The old rows | Reads merge them with the segments until they expire | A migration: nothing has to be rewritten, so nothing can be interrupted. Writing and applying version 3 is 270 lines in four files. |

`TestMergesBoundSegmentsAndRewrites` models a week of 120,000 batches. An entry is rewritten 4.8 times, or 3.9 with a burst
at each bucket's start, and a table has under 45 segments.

With every trace a new flow (`bench --rate 80000 --flows 400 --once-only 0.75`), segments alone took the extra CPU time of
a record from 142 to 108 µs, in a store of 300,000 records. With a million records, compactions took 2 µs a record.

## One pass over a trace

| Step, µs a trace in a loop with a warm cache | Before | After |
|---|---|---|
| Merging, fields in ascending order | 3.9 | 4.0 |
| Merging, in the Collector's order | 16.1 | 4.3 |
| The same, with the astronomy capture | 18.9 | 6.1 |
| Shape | 7.3 | 5.7 |

The Collector writes a value before its key, which sent every span through validation and then a rewrite. One function now
checks and copies both orders. The shape takes its tags from the parse that computes the label, instead of a second walk.
It still parses the merged trace again. Feeding it from the merger would save about 1 µs, and was not built.

**Better compression does not pay.** A trace of 2,958 bytes in a block of 32 KiB:

| Codec | Bytes | µs |
|---|---|---|
| S2 (kept) | 1,057 | 2.4 |
| S2 in blocks of 128 KiB | 948 | 3.2 |
| S2 with a dictionary | 910 | 7.2 |
| Zstandard, fastest level | 761 | 15.2 |

A byte that was stored in Pebble cost about 0.024 µs on three replicas, so Zstandard would save 7 µs for 13. I had expected the log's
templates to halve the size, but a shard's batch repeats too few of them to pay for a dictionary.

## Shared resources

A resource or scope of at least 512 bytes that an earlier trace of the pack has becomes a reference to those bytes. For
19,700 flows under a resource of 15 kB, the leaders proposed 7.6 MB instead of 146 MB. A block held two copies of
that resource, so the old figure is half of the raw size.

## Hubs

A bucket has one list entry for each linked trace in a shard, and a group's members are ranges of entries. That made the
space linear, but not the work: each group still followed each member, through a task of 48 bytes in the Raft log.

- First attempt: refund a group's share of the plan when it is truncated, since its members are not followed. It did
  nothing for groups that stay whole.
- Chosen: a neighbor whose links all lead back to its parent is a leaf. That is decided once for all groups, which take it
  with a bit in a bitmap and no task. The producers of a batch are leaves too.
- Seeds of the simulation with a hub then still missed the sealing deadline. A hub that lasts longer than a lookback has
  pending links, and each final one gave every group a task. The groups now follow the hub's edges once for each step.

| Flows on one hub, `gen --flood unique-names,hub` | Memberships | CPU-s, with about 5 of idling | Proposed, MB | Sealed after, s |
|---|---|---|---|---|
| 5,250 at 6669f42 | 7.3 million | 305 | 500 | 20 |
| 4,740 | 6.7 million | 12 | 15 | 5 |
| 19,900 | 21.9 million | 24 | 31 | 5 |

Work is still done for each membership, at about 0.7 µs, but the limits on groups bound that to 1,000 for each flow. Two cases
take a row or a task for each membership as before: sources that also link to traces outside the group, and sources with
links of their own that must be followed.

## Packs in files

A block of traces went through Pebble's log, its memtable and a blob file. Each replica now appends an entry's blocks to a
[file of their shard](../docs/formats/raft-store.md#attached-rows) with one write, and Pebble has a location and a checksum for each.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who replicates | Raft, with the same entries, so files are each node's own choice | A protocol of their own: it needs a quorum, repair and deletion rules of its own, and would save about 3 µs of copies. |
| What shares a file | A shard's consecutive blocks, up to a sixteenth of its size | A bucket: two million files for a week of 5 s buckets. All shards: one fsync, but a removed replica frees nothing for a week. |
| When a file is removed | After the deletion is durable, and the reads from before it have ended | At once: applying reads link targets from blocks, so a running snapshot must have even those that expire meanwhile. |
| Damage | The store is quarantined, as before. A start verifies 8 MiB of each shard, since replaying Pebble's log used to verify the newest blocks. | Fetching one block from a peer: the event loop reads blocks too, and cannot wait. It would be the better repair. |

**Snapshots resume.** A transfer restarted from zero after 60 s of silence or a change of leader. A one-core machine under load
received 520 MB in 65 s, four shards at a time, so a week's shard of 7.5 GB takes about an hour, and hourly elections would
have prevented it for good. A block's key has only one value, so the files now outlive a transfer, and any leader offers keys and
sends what the receiver lacks. A replica that was down gets only the newer blocks. The other rows, an estimated seventh of the bytes,
still restart. My first version lost the files whenever a replica learned of its replacement from a probe before the leader's message.

Three machines lost power together three times under load, once while one of them received snapshots. The 543,000 records had no
violation, and the files of each machine ended with the same total size.

| Change | Gain by itself, µs a record | Method |
|---|---|---|
| Packs in files | 8, 7, 8; on a disk 11, 7, 12, and 7.3 kB written instead of 10.9 | The runs under "Result", beside a build without it |
| Bucket sort for claims, counts, headers and index entries | 8, 7, 6 | The same. Profiles show only about 4, so the choice of cores may have added some. |
| Pooled commands and pages, and a table of counts with 4-byte slots | About 3 | Profiles on the busy machine |
| Repeated flows stay in memory across a fold within a bucket | About 2, with a million flows in a bucket | The same |

Not adopted:

- **Entries that Raft does not copy.** The library clones each proposal, and a follower copies each entry out of its receive
  buffer. With their garbage that is about 3 µs. Recycling them needs a reference count across the log, the outboxes and applying,
  and a mistake would corrupt traces before they get their checksum.
- **Another codec.** Snappy and MinLZ took the time of S2 within 6%, for sizes within 8%. Blocks of 64 KiB saved 3 to 10% of the time
  and 6 to 17% of the bytes, but double the cost of reading one trace.
- **Segments in the files too.** Merges delete them out of order, so each of an entry's five copies would stay until it expires.

## What was deleted

| Special case | Why it existed | Now |
|---|---|---|
| The metadata's switch that deferred incomplete shapes | They competed with complete flows | A shard's shapes trail its flows by as much as those trail the reports |
| Shapes in the fetch of complete flows, with two limits and a lock | A second fetch decompressed each request again | One loop for all three queues of claims |
| The barrier between all shards before a fetch, and up to ten waits for a node's shards | The same | One wait of 250 ms. With 6% once-only traces, requests were read 1.16 times instead of 1.14. |
| The bitmap of folded flows, and the cache of small groups' members | A point lookup for each key | The segments' filters |

**The aligned start of large link fetches stays.** Without it, requests were read 2.4 times instead of 1.7 under batches
of 128 links, and each read is one from the disk.

## Result

6669f42 and 57fb772 alternated three times on a dedicated 32-core AMD EPYC machine, with eight verified loads at once on four
cores each. Each load is `bench --no-align --window 5s --lookback 15s --bucket 30s --warmup 12s --duration 24s --compression gzip
--data-dir /dev/shm`, and each figure is relative to the same load without its last option. The host withheld CPU time in each
build's first run. The stores are small, which favours the old build: its compactions grow with the store. The new build includes
the changes to [extraction](extraction.md).

| Load, µs for each further record | Target | 6669f42 | 57fb772 |
|---|---|---|---|
| `--rate 80000 --flows 400 --once-only 0.75` | 35 | 146, 95, 88 | 63, 55, 63 |
| The same with the profiler on, during the old build's runs | | | 91, 59, 54 |
| `--rate 200000 --flows 2000 --once-only 0.06` | 60 | 247, 158, 144 | 97, 75, 95 |

**Both targets are missed.** With segments alone (13f2f75, two runs) the figures were 93 and 86, and 130 and 132. The short window makes
small batches. With the default one and `--rate 200000 --once-only 0.085`, a further record took 71 and 81 µs, in two unverified
runs of 120 s on the shared machine.

| Step, first load | µs a record, mean of two profiles | Estimated floor | Why it stays |
|---|---|---|---|
| Raft, and all peer traffic | 7.9 | 5 | 1.4 kB goes to two followers through TCP, and is copied five times |
| The shape | 7.4 | 3 | It parses each span again |
| Compression | 5.7 | 3 | It takes 2.4 µs with a warm cache |
| Extraction | 4.9 | 4 | |
| Pebble's log, memtable and tables, three replicas | 4.8 | 2 | Claims, tasks and segments are about 850 bytes, with their log entries |
| Merging fragments | 4.3 | 2 | |
| Looking up windows; attribution to services | 2.5; 1.7 | 1; 1 | |
| Applying, three replicas | 3.9 | 2 | |
| Building and merging segments | 3.7 | 3 | |
| Files of packs, three replicas | 2.1 | 2 | The kernel's copy of 1.1 kB |
| Garbage collection | 1.7 | 1 | |
| Links, reports and the rest | 4.8 | 2 | |
| Total | 55 | 31 | |

No step is 5 µs above its floor, and the target needs nearly all of them at it. In the second load, reading every request adds
about 3 µs, and counting about 4, because the table of counts no longer fits in the CPU's cache.

With `--rate 200000 --flows 2000 --batch-links 0.2`, 13f2f75 had 77 and 78% of the normal throughput, and 6669f42 had 70% in one run.
A linked trace is fetched, merged and replicated by each of about four shards that have a record in its batch.

### A week

`bench/reads --buckets 1008 --flows 2000`, with buckets of 1 s: two million records, a twentieth of a real week's. One run.

| Query | Median ms | Max ms |
|---|---|---|
| Trace by ID, 2,016 distinct | 8 (p99 28) | 62 |
| Buckets; pages of flows; cardinality; late spans | 15 to 71 | 102 |
| A flow's history over all buckets | 101 | 135 |
| Nearest flow | 25 | 166 (empty cache) |
| Changes: last 6 buckets; half against half | 263; 488 | 329; 553 |
| Search for an absent tag over all buckets | 459 | 590 |

A lookup by ID reads one filter of each segment, so it grows with the logarithm of the store. It is under a tenth of that
query's CPU time, and the calls to 16 shards are most of the rest. Queries that read each flow's newest record will not meet 500 ms
on a real week: its 140,000 distinct flows exceed the cache of 80,000 records, and each miss decompresses a page and a block.
That size was [measured later](read-path.md#a-week).
