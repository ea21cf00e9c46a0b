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
| The old rows | Reads merge them with the segments until they expire | A migration: nothing has to be rewritten, so nothing can be interrupted. Writing and applying version 3 is 300 lines in four files. |

`TestMergesBoundSegmentsAndRewrites` models a week of 120,000 batches. An entry is rewritten 4.8 times, or 3.9 with a burst
at each bucket's start, and a table has under 45 segments.

With every trace a new flow (`bench --rate 80000 --flows 400 --once-only 0.75`), segments alone took the extra CPU time of
a record from 133 to 101 µs, in a store of 300,000 records. With a million records, compactions took 2 µs a record.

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

A byte that is stored costs about 0.02 µs on three replicas, so Zstandard would save 6 µs for 13. I had expected the log's
templates to halve the size, but a shard's batch repeats too few of them to pay for a dictionary.

## Shared resources

A resource or scope of at least 512 bytes that an earlier trace of the pack has becomes a reference to those bytes. For
19,700 flows under a resource of 15 kB, the leaders proposed 7.6 MB instead of 146 MB. The generator's resource is
compressible, so the old figure is half of its raw size.

## Hubs

A bucket has one list entry for each linked trace in a shard, and a group's members are ranges of entries. That made the
space linear, but not the work: each group still followed each member, through a task of 48 bytes in the Raft log.

- First attempt: refund a group's share of the plan when it is truncated, since its members are not followed. It did
  nothing for groups that stay whole.
- Chosen: a neighbor whose links all lead back to its parent is a leaf. That is decided once for all groups, which take it
  with a bit in a bitmap and no task. The producers of a batch are leaves too.
- The simulation then still missed the sealing deadline in about one seed in 500. A hub that lasts longer than a lookback has
  pending links, and each final one gave every group a task. The groups now follow the hub's edges once for each step.

| Flows on one hub, `gen --flood unique-names,hub` | Memberships | CPU-s, with about 5 of idling | Proposed, MB | Sealed after, s |
|---|---|---|---|---|
| 5,250 at 6669f42 | 7.3 million | 305 | 500 | 20 |
| 4,740 | 6.7 million | 12 | 15 | 5 |
| 19,900 | 21.9 million | 24 | 31 | 5 |

Work is still done for each membership, at about 0.3 µs, but the limits on groups bound that to 1,000 for each flow. Two cases
take a row or a task for each membership as before: sources that also link to traces outside the group, and sources with
links of their own that must be followed.

## What was deleted

| Special case | Why it existed | Now |
|---|---|---|
| The metadata's switch that deferred incomplete shapes | They competed with complete flows | A shard's shapes trail its flows by as much as those trail the reports |
| Shapes in the fetch of complete flows, with two limits and a lock | A second fetch decompressed each request again | One loop for all three queues of claims |
| The barrier between all shards before a fetch, and up to ten waits for a node's shards | The same | One wait of 250 ms. With 6% once-only traces, requests were read 1.16 times instead of 1.14. |
| The bitmap of folded flows, and the cache of small groups' members | A point lookup for each key | The segments' filters |

**The aligned start of large link fetches stays.** Without it, requests were read 2.4 times instead of 1.7 under batches
of 128 links, and each read is one from the disk.

