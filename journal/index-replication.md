# Sending the epoch index to the follower

## The problem

An epoch index is about 37 bytes a span, and any holder can derive it from the log. With gzip clients, sending it to the
follower is a fifth of the peer traffic, and is the difference between missing and meeting the targets of 170 bytes a
span on the network and 270 on disk. The follower's copy is read only after the writer fails.

## Options

The design assumed a plain trade of bytes for recovery time. It overlooked that an index outlives its log: a takeover
replays `2 * (window + lookback)` of indexes, and logs are kept for half of that. A follower without indexes must
therefore do one of two things, and [index.patch](experiments/data-path/index.patch) has both.

| Variant | The follower |
|---|---|
| `present` | Gets each index from the writer. |
| `derive` | Derives an index when it is read, or before it deletes the log. So it eventually derives all of them. |
| `retain` | Derives an index only when it is read, and keeps its logs as long as indexes. |

## Measurements

[compare.py](experiments/data-path/compare.py), scenarios `index-gzip` and `index`, runs the three variants at the same
time with one seed: three nodes each, window 8 s, lookback 12 s, 1,000 flows, 50 s of warm-up and 20 s measured. When
the load ends it kills one node. Takeover is the time from then until its partitions have moved and every window that
had closed is decided. That takes 5.7 s with almost no data. In every run, all variants ended with the same count for
every fingerprint.

The machine was a shared 32-core AMD EPYC, at load averages of 112, 39 and 78 (gzip) and 62, 64 and 44. That and the low
rates inflate CPU time; compare only within a run. Each cell lists the three runs in order.

| gzip, 240,000 spans/s | `present` | `derive` | `retain` |
|---|---|---|---|
| CPU, ns a span | 2,821, 3,140, 2,852 | 3,785, 3,913, 3,273 | 2,733, 3,153, 2,696 |
| Network, bytes a span | 174, 174, 174 | 140, 137, 137 | 141, 142, 142 |
| Disk writes, bytes a span | 282, 282, 282 | 292, 282, 274 | 245, 251, 245 |
| Stream files at the end, GB | 2.7, 2.9, 2.8 | 2.4, 2.6, 3.0 | 2.7, 2.9, 2.4 |
| Takeover, s | 6.3, 8.5, 6.3 | 8.4, 9.5, 8.3 | 8.4, 9.3, 8.3 |
| Indexes derived after the kill | 1, 1, 1 | 69, 57, 77 | 53, 46, 46 |
| Their total derivation time, s | under 0.1 | 6.2, 4.9, 6.3 | 4.9, 4.0, 3.8 |

| Uncompressed, 75,000 spans/s | `present` | `derive` | `retain` |
|---|---|---|---|
| CPU, ns a span | 5,157, 4,718, 4,843 | 5,595, 5,115, 5,744 | 5,065, 4,856, 4,751 |
| Network, bytes a span | 438, 439, 438 | 401, 402, 402 | 401, 402, 402 |
| Disk writes, bytes a span | 810, 810, 810 | 802, 803, 833 | 774, 773, 773 |
| Stream files at the end, GB | 2.4, 2.8, 2.1 | 2.3, 2.7, 2.0 | 2.8, 3.1, 2.5 |
| Takeover, s | 6.1, 5.7, 5.7 | 6.7, 6.7, 6.7 | 6.7, 6.7, 6.7 |
| Indexes derived after the kill | 1, 1, 1 | 56, 62, 51 | 60, 50, 55 |
| Their total derivation time, s | under 0.1 | 1.5, 2.4, 1.6 | 1.9, 2.1, 1.9 |

Acknowledgement latency shows no consistent difference ([results.jsonl](experiments/data-path/results.jsonl)).

- `derive` saves about 35 network bytes a span and no disk bytes. It costs 15-34% more CPU with gzip, because every
  request is inflated twice, and 8-19% more without.
- `retain` saves about 35 bytes a span on both: 19% and 12% with gzip, 8% and 5% without. Its CPU time is between 5%
  lower and 3% higher, which is noise.
- Deriving takes 1.0-1.2 µs of elapsed time a span with gzip, and 1.0-1.7 µs without, including the disk reads.

## At default settings (calculated, not measured)

These runs replay 40 s. The defaults replay 660 s, which at 187,500 spans/s a node (6 million on 32 nodes) is 124
million spans. One follower holds them all, and every moved partition waits for it.

| `retain` after one node fails | gzip | Uncompressed |
|---|---|---|
| Derivation on one core | 2-2.5 min | 2-3.5 min |
| Logs to read from the follower's disk, instead of 4.6 GB of indexes | 12 GB | 45 GB |
| Time to read them at 600 MB/s | 20 s | 75 s |
| Disk space at all times, against `present` | +6% | +30% |

The whole cluster refuses spans once a partition is 55 s behind. Parallel derivation could stay under that with gzip
and idle cores, but not with uncompressed requests.

## Decision

Keep sending the index. `retain` wins on bytes, and is the only variant that meets both byte targets. But it saves no
measurable CPU, needs more disk space, and would turn one failed machine into cluster-wide refusal at full load. It is
worth measuring again if takeover ever replays only the open windows.
