# Counting traffic exactly

This is the first design. [Numbers from the shards](traffic-numbers.md) have replaced its keys and its reads of names.

## Problem

Each in-window span must count once in the histogram of its operation, through retries and takeovers, for at most 8% of a node's CPU time.
Every node sees nearly every operation in each report interval. The default generated load has over 200,000.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where do names come from? | A node reads one span of each new label from the logs, once. | A table of names in each index: a lookup for each span in the scan, and 80,000 names a second to store twice. |
| When does a report carry them? | Until the shard has applied one, and again after 10 minutes. | Always: 50 bytes beside the 15.5 of the counts. |
| What does a partition keep? | Samples of 8 bytes: the series' number in the node's table, a bin, a count and a sum. | Histograms for each partition and interval: with 0.7 distinct labels a span they are larger than the spans. |
| Which shard gets a series? | That of its service | That of the series: two owners may overflow different names, and would then give a shard different totals. |
| How often? | With the claims | Every second interval: a takeover would have to start before the cursor, and so before the checkpoint. |

The first version had one sample for each span. Two memory tests failed, for a flood of late spans and for one huge trace. A cache of 256 samples now
combines equal series and bins, so repetitive traffic takes almost no memory.

On three processes with 5% repeated requests, 1% late spans and one node killed, the shards got 80,131 late spans as traffic and 80,131 as late
counts. No series lacked its names, and none overflowed.

## Speed

**The limit of 8% is missed.** Four clusters of three nodes ran at once on a 32-core machine, with and without the call of `countTrace`. Each was offered
1,000,000 spans/s with TLS and zstd, a window of 10 s and a report interval of 5 s. The load was too high for that machine: every cluster refused requests, and
no run ended with a complete verification. So the ratios are only a guide.

| Three runs | ns a span, with traffic | Without | Ratio |
|---|---|---|---|
| 40,000 flows | 2,915; 2,630; 2,930 | 2,860; 2,279; 2,479 | 1.02; 1.15; 1.18 |
| 15,000 flows | 3,223; 2,481; 2,381 | 2,535; 2,119; 2,090 | 1.27; 1.17; 1.14 |

Peak RSS was 0.5 to 1.4 GB higher for three nodes, and peer traffic up to 17 bytes a span. Profiles give the counting itself 6 to 8% of a node. The counts
explain about 4 of those bytes. The clusters were under a minute old, so the rest is probably the reading and sending of names, which ends once a node knows its
labels. That was not isolated, and a steady state was not measured. If names are the cause, let a shard ask for those that it lacks, so that the cluster reads each once and not once a node.

These were measured on a busy machine, with both variants on one core at the same time unless stated.

| Change | Before | After |
|---|---|---|
| Claims combined in flat arrays, with counting sorts for the bins (`BenchmarkClaims`, on two cores) | 418 ns a claim | 217 |
| The slot of a series prefetched when the span is added, not 128 at a time (`BenchmarkSteadyState`, 85 partitions) | 223 ns a span | 214 |
| Samples combined in a write-back cache, and XXH3 of a node computed in registers. Not measured apart. | 270 | 261 |
| The uncached scrub of checkpoints with direct reads, instead of dropping and refilling the page cache (in turn, 8 MB on ext4) | 0.87 ns a byte | 0.15 |
| Huge pages for the table of series (removed) | 180 | 180 |
| Huge pages for the whole heap (not kept): 85 partitions; 8 | 265; 379 | 263; 360 |

I expected huge pages to remove the stalls at the prefetch instructions, which are a sixth of assembly. They did not, perhaps because the host maps this
machine with small pages. The rest of the profile is flat: traffic 26%, the trace table 17%, decoding runs 11%, fingerprints 10%, grouping and sorting 9%.

## Not done

- Caching the hashes of repeated runs. A node's hash is 2% of assembly, less than a lookup that misses the cache.
- Checkpoints written with direct I/O. Link lookups and the standby's copy read them back from the page cache.
- Claims without the trace ID for flows that are already stored. A shard that has lost its state would need a way to ask for it.
