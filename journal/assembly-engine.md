# The assembly engine

## The problem

At 900,000 traces a second, 27 million traces are open and about 330 million trace IDs must be remembered. The budget was
120 ns of CPU a span and well under 100 bytes for each in-flight span. The output must be a pure function of the epoch
indexes, because takeover is a replay.

## Decisions made by calculation

These alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| Append runs to the cohort of the epoch in which their trace opened, and group them when it closes | A record for each open trace with a chain of runs | A chain costs a second cache miss for each run, and one for each run again at the close. A cohort is written sequentially, is about 1 MB, and is freed whole. |
| A 16-byte slot with hash, window start and last arrival | A sequence number in place of the start | The start gives the cohort, the lateness and the scratch block without another table. |
| A returning ID takes another slot | A pointer to the previous window | Lookups need no chain. The same table, with a gap of 1 s, also indexes incoming links, where a hub costs at most one slot a second. |
| 72-bit keys, of which 8 bits select a subtable | 64 bits | With 1.2 million IDs in a partition, 64 bits collide about twice a year at peak load, and 72 bits once in 140 years. Comparing full IDs would need a disk read for each late run. |
| Sum the child hashes | Sort them | A sum needs neither child lists nor a sort. Unlike XOR, it keeps multiplicity. |
| Flat 48-byte decisions, combined when the report is built | A map of claims in each partition | Most flows occur once or twice in a partition and interval, so the maps would cost allocations and then be merged anyway. |
| Skip the epochs that no open stream and no sealed extent covers | Read empty indexes in large ranges | The metadata already has the answer. The test of a 49-day outage needs fewer than ten reads. |

## Measurements

`go test ./internal/assembly -run '^$' -bench SteadyState -benchtime 150x` reports process CPU time, with scratch writes,
garbage collection and report building. **The 32-core machine had a load average of 55 to 195 during every run.**
The variants in one table ran at the same time, three times each, so only
compare within a table. The values are ns a span.

| Variant | 8 partitions, 3,500 traces/s each | 51 partitions, 117 traces/s each |
|---|---|---|
| First version | 304, 310, 338 | 272, 288, 298 |
| A new ID takes its home slot; longer probes are prefetched only for new IDs | 288, 294, 304 | 246, 269, 285 |
| Also: cohort runs counting-sorted by trace and prefetched, in place of chains | 277, 289, 291 | 239, 257, 293 |

That table is elapsed time at 6.0 spans a trace. The next ones have 6.7.

| Variant | 8 partitions | 51 partitions |
|---|---|---|
| First version | 324, 346, 351 | 269, 273, 287 |
| Both changes above | 279, 282, 314 | 199, 245, 300 |
| Also: fingerprint nodes hashed from a branch-free queue | 273, 274, 287 | 246, 265, 294 |

The queue's gain is within the noise. It stays because it has fewer cases than the loop that climbed from each leaf.

| Tried and removed | Without, 8 partitions | With |
|---|---|---|
| Prefetching the index runs of each batch | 277, 295, 302 | 272, 288, 322 |
| Clearing a new chunk to bring it into the cache | 272, 288, 322 | 269, 284, 310 |
| Huge pages for the heap (`MADV_COLLAPSE` after the warm-up) | 232, 247, 271 | 235, 237, 242 |

I expected huge pages to matter, because every table probe misses the TLB. They gained 4% at the median.

The final version measured 232 to 271 ns a span, so **the 120 ns target is not shown**. It needs a run on an idle
machine. The profile is flat: table probes 17 to 23%, fingerprints 14%, reading closed cohorts about 20%, appending to
them 8 to 13%, sorting runs 7%, table rebuilds 7%, scratch writes 6 to 8%, reports 3%.

The live heap is 92 bytes for each in-flight span with 8 large partitions, and 119 with 51 small ones. By calculation,
about half of the first figure is open traces and half is the table. Replaying one of 256 partitions at 6 million spans a
second (`-bench Takeover`) takes 2.4 CPU-seconds without the network, so closed-trace checkpoints were not built.

## A second pass for memory

RSS was 193 bytes for each in-flight span against a target of 128. Separate runs of one binary differed by 30%, so the
variants of a comparison shared one core at the same time. Each percentage is one such run, against the row above;
several cells have fewer than three. "Peak" is the benchmark's case with 8 partitions, "bench" that with 85, and
"small" that with 51.

| Change | Live heap at peak, bytes | CPU time |
|---|---|---|
| Before | 92 | |
| Keep each epoch's runs in the [index's encoding](index-encoding.md); a cohort holds only addresses | Not isolated | Small: +17%, +13%, +13% |
| Keep the table in hash order, at 80 to 93% load instead of 65 to 85% | 85, of which the table is 40 | Small: -3%, -1%, -4%. Both changes together, bench: -3%, -1%, -1%; peak: +3% |
| The prefetch instruction, 8 runs ahead, in place of batches of loads | 85 | Bench: -4%, -9%, -12%. Peak: -6%. Small: +5% |
| One sweep of the table for each `window + lookback` instead of four, since released slots are reused | 85 | Bench: -5%, -5%, -7%. Peak: +2% |

In all, the bench case takes 11 to 19% less time, the peak case about the same, and nearly idle partitions 3 to 13%
more. I expected the first change to save time, because it copies a slice at once instead of each run. It only moved
the cache misses to the close of the window. It stays for its memory, and because it removed a second run format.
Replaying a partition takes 1.9 CPU-seconds, as before.

At peak, 29% of the samples are now on the prefetch instruction. Prefetching two lines of the table instead of five
changed nothing, which suggests page walks. Huge pages gave -3% and -25% in the small case and +12% at peak, including
the time to collapse them, and are not used.

The heap's growth between collections changed from the larger of 25% and 64 MiB to 8% plus 64 MiB. Its gain alone was not
measured. The rest of RSS does not depend on the rate: about 350 MB on a node with shard replicas, for Pebble's cache
and memtables, that growth and the storing path. By calculation, the target is within reach only above about 350,000
spans/s a node. It was not measured with the default lookback. Slots of 12 bytes would save 10 more bytes, but have no
room for both the 72-bit key and two exact times.

A subtable of 30 slots is rebuilt after about four insertions. Adding up to 20 slots at each rebuild changed nothing (246, 218
and 253 ns a span against 245, 218 and 256) and took 7% more table memory, so it was reverted.

## Mistakes

- The first version discarded and replayed a partition after any scratch error. On a full disk the replay would fail in the
  same way, and only assembly can advance the watermark that frees the disk. Records that cannot be written now stay in
  memory, which also removed the error results from the engine's hot path.
- An engine behind another owner of its partition kept outputs that every shard already had. It sent no report, so nothing
  dropped them, and it paused for ever at its output bound. The model test, with two owners and a bound of one byte,
  found this.

## Not done

- Open traces do not spill to disk. They are bounded by the window times the accepted rate, and a takeover adds to that
  without asking admission.
- A lookup reads every window of its partition that opened in the same millisecond. That is a few records normally, and
  a few thousand after a 64 MiB request of one-span traces.
