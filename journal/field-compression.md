# Compression at field boundaries

## Problem

Three nodes on one disk cannot log 800,000 uncompressed spans a second, so they compressed with Snappy
([disk-writes.md](disk-writes.md)). That took 410 of 1,830 ns a span, more than the scan. Detecting congestion first also
meant that the disk had to fall behind. Snappy hashes every byte that it cannot match, including the random IDs.
But what repeats in OTLP starts at a field, and the scan already knows where fields start.

## Choosing a format

These sizes come from a Python model, in bytes a span, on samples of each load. Snappy's are measured on the whole loads.

| Design | Generated (365) | astronomy (600 to 680) | elastic-otel-demo (550) |
|---|---|---|---|
| Snappy | 134 | 102 | 160 |
| The 8-byte words that differ from the last span with that name and size, without resources | 208 | 171 | 370 |
| One token a field: a table slot from its first 16 bytes, the equal prefix, the rest as a literal | 165 | 191 | 218 |
| The same with the equal suffix too | 166 | 198 | 224 |
| The same with 1,024 slots instead of 4,096 | 167 | 207 | 226 |

The product has the third, except that a match continues across equal fields. A token names a slot instead of a distance, so
it has 3 bytes at any distance. Correctness does not depend on the boundaries, which tests choose at random.

## Speed

`BenchmarkScanAndCompress` and temporary benchmarks beside it: mean ns a span of single runs on a busy AMD EPYC, where equal
runs differ by up to a half.

| | Generated | astronomy | elastic-otel-demo |
|---|---|---|---|
| Size, Snappy and FieldLZ | 37%, 42% | 17%, 24% | 29%, 45% |
| Snappy encoding | 430 | 432 | 663 |
| FieldLZ encoding, first version in Go (scan subtracted) | 215 | 171 | 215 |
| FieldLZ encoding with AVX2 (its share of a profile) | 78 | 157 | 141 |
| Decoding, Snappy and FieldLZ | 121, 73 | 187, 158 | 263, 137 |

In three profiles of a cluster, encoding took 78 to 87 ns. Other processors use Go code with the same output.

| Rejected variant of the AVX2 loop | Time of scan and compression | Size |
|---|---|---|
| Finding the next boundary with a vector comparison instead of a branch | 24 to 42% more, probably because each token then waits for the last | equal |
| One token for every field, so that no branch depends on a match | 0 to 4% less | 46%, 37%, 51% |

## Always on

In profiles, sending a span to the follower and receiving it cost 270 ns uncompressed (at 300,000 spans/s) and 120 ns
compressed (at 800,000). That is more than the encoding, so the congestion detector is deleted. The price is that a congested
node writes more than it did with Snappy: 387 against 350 bytes a span, a figure that includes the larger indexes of the same period.

This change alone, in thousands of spans per CPU-second. Two clusters ran at once on the same five cores, with 500 flows and a
3 s window, verified. They used tmpfs, which charges for each byte and so favours compression. The old one did not compress.

| Load | `7dbdab0` | With FieldLZ |
|---|---|---|
| gRPC, 250,000 spans/s | 301, 236, 245 | 347, 276, 274 |
| The same with TLS | 315, 186, 257 | 371, 221, 319 |
| Peer bytes a span, last run | 425 | 214 |

On an otherwise idle machine with its disk, alternating and verified, with
`go run ./bench --rate 800000 --no-align --window 10s --bucket 20s --flows 13333 --warmup 30s --duration 20s`. This includes
all other changes between the commits:

| Commit | Thousand spans per CPU-second | p99, ms |
|---|---|---|
| `e886078` | 641 (compressing only in part), 572, 545 | 211, 103, 234 |
| `12d3e3f` | 675, 727, 652 | 61, 64, 178 |

## Not built

- **Compressing only a share of the requests** has no use once compression pays for itself.
- **Recycling log and index files.** One profile showed 90 ns a span in creating files. Most was ext4 skipping recently deleted
  inodes, in a directory that builds also used. In a new directory, each of the four kinds of file took under 12 ns. A recycled
  file would also keep released spans in its tail.
