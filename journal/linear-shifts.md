# Shifted durations in linear time

## Problem

`changes` took over 30 s at 400,000 flows a bucket. It merged the histograms of both ranges in a map of 16 to 256 MiB. When that was full, it
kept a range of keys and scanned every record of both ranges again for the rest. The number of scans grew with the number of flows.

## Options

| Option | Result |
|---|---|
| Scan only the fingerprints of each pass's key range | Not built. It is linear only without `duration_thresholds`: the bands of one flow have unrelated fingerprints, in different shards. |
| Compare on the shards | Not built, for the same reason, and it needs a new peer method. |
| **One scan for an index, then histograms by key** | Chosen. An entry has 32 bytes: the key, the fingerprint, the bucket and the trace count. |

The counts in the index spare the second read for a flow with under 13 traces in either range, which cannot show a shift. Without bands, the key
is the fingerprint's leading bits, so a batch reads adjacent rows. The price is memory that grows with the flows: 26 MB at 400,000, and 128 MB at 2 million.

## Measurement

Three idle nodes on four shared cores, each with a memory budget of 2 GiB. Two buckets have 6 million traces each, spread evenly, so that every histogram
is read. That is the worst case for the second read; skewed traffic and duration bands were not timed. The builds alternated on one store, with a restart before
each request. Their responses were equal byte for byte.

| Flows | Before (s) | After (s) |
|---|---|---|
| 80,000 | 4.3, 3.4, 5.2 | 1.3, 1.5, 1.4 |
| 400,000 | 41.5, 47.2, 40.8 | 6.3, 7.1, 7.3 |

Each histogram still crosses the network twice, because the scan returns it with the count.
