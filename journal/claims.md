# Claims and counts

## Problem

About 50,000 claims a second reach the shards, and three replicas apply each. Counts must be exact across crashes
and retries, the first claim of a flow must win once, and a bucket may have 1,000,000 flows.

## Counting

| Option | Storage operations | Outcome |
|---|---|---|
| Read and write a row per claim | 300,000/s over all replicas | Not built. Far fewer Pebble reads later dominated a profile. |
| Accumulate in memory, write changed rows with every Raft batch | About the same: a report has each flow once, and a batch about one report | Not built |
| Write changed rows once per interval | 40,000 per 5 s, at any load | Not built |
| Journal each report as one row; fold at the bucket's end or at a size limit | One per report, and one per flow per fold | Chosen |

The cache is relative to the folded rows, and a restart replays the journal. The limits (32,768 flows or 8 MiB of
journal per shard) bound memory and replay time when a bucket has a million flows. Reads of an unfinished bucket
overlay the cache on a snapshot. A fold between the two would make a count go backward, so the read compares fold
numbers and retries. [The table of counts](counts-table.md) later made those limits follow the memory budget.

Claims are packed by hand, about 40 bytes each, and decoded without allocation. Applying them took 1.8 CPU-s of a
107 CPU-s profile (three nodes, 200,000 spans/s, four 15 s buckets).

A report can exceed a Raft command when an overload tears many traces. Its parts are staged under a digest of the
whole, and the last part applies it atomically, so two owners of a partition cannot mix their parts.

## From claim to record

A winning claim goes into a replicated queue, one row per report. The materializer takes an interval once every
partition has reported it. The command that creates the records also deletes those rows, and requires that they
still exist. That one condition makes a deposed leader's late command harmless. The first version instead checked
each record and trace for existence, which was correct but slow: see [store-speed.md](store-speed.md).

## After declare-lost

A shard that continues from a stale replica has cursors that assemblers have already passed.

- First attempt: after a forced reconfiguration, let each partition's next report skip ahead. That drops reports
  which an assembler could recompute. Worse, a slow second owner can use up the permission with an in-order report,
  and the shard then waits for ever.
- Chosen: each report carries the metadata's reported time. Nothing before it is ever sent again, so a cursor
  behind it skips to it and marks those buckets. Later reports are recomputed.

At first a claim whose spans were lost only marked its bucket. That left a flow without a representative when an
unacknowledged request on a single disk had won, so another trace of the flow now takes its place.
