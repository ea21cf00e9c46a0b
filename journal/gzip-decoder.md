# The gzip decoder

## Problem

The Collector sends gzip by default. With klauspost/compress, inflation takes about 1,400 ns a span, as much as the budget
for all the rest of the pipeline.

## Options

`go test -bench . ./gzip` in `experiments/ingest`: generated requests of 365-byte spans, compressed by compress/gzip at
its default level, decoded into a reused buffer with a reused decoder. Three runs on a busy AMD EPYC, in ns a span:

| Decoder | 512-span requests | 32-span requests |
|---|---|---|
| compress/gzip | 2,227, 2,360, 2,547 | 1,851, 2,124, 2,353 |
| klauspost/compress 1.20.5 | 1,333, 1,451, 1,729 | 1,251, 1,311, 1,518 |
| **internal/inflate** | 490, 490, 544 | 544, 551, 567 |

intel/fastgo was not measured, because the module proxy refused it. Bindings of libdeflate and zlib-ng need cgo.

## Choice

Both libraries stream: they read input byte by byte and write through a 32 KiB window, so reusing buffers leaves their
inner loop as it is. internal/inflate has both buffers whole and uses the well-known one-shot techniques: 8-byte refills
without a branch, one table entry for a code and its extra bits, the next lookup before the match copy, and copies in
16-byte chunks. I wrote them together and did not measure each alone.

It costs about 500 lines that parse untrusted input. So it keeps Go's bounds checks and verifies the CRC. Tests compare it
with compress/gzip on every truncation and bit flip of a sample, and a million fuzz inputs found no difference.

zstd (280 ns a span) and snappy (210) stay on klauspost/compress. One trap: with `WithDecodeAllCapLimit`, a valid zstd
frame without a content size that overflows the buffer fails as "output bigger than max block size", not as
`ErrDecoderSizeExceeded`. My first version answered such requests with 400; a test with highly compressible data found it.

## No further gain

Inflation is still a quarter of a gzip cluster's CPU time. `GOAMD64=v3`, which removes the register moves around each
shift, changed nothing: 434 to 595 ns a span in five runs, against 421 to 583. The loop appears to wait for each table
lookup and for mispredicted branches, so I did not write it in assembly. Building the tables is 9% of the time.

Two later attempts ran beside the product's decoder on one core. The cells are the change in time.

| Attempt | Generated | astronomy | elastic-otel-demo | Why not |
|---|---|---|---|---|
| The inner loop in assembly (`experiments/inflate-assembly.patch`) | -9, -10% | -8, -8% | -1% | About 2% of a node's time, for a second decoder of untrusted input without bounds checks |
| Two literals in a table entry (`experiments/inflate-literal-pairs.patch`) | -7, -7% | +9, +10% | +2% | It helps only the generated load, with its many hexadecimal digits. |

A third attempt had no branch between literals and matches ([patch](experiments/inflate-branch-free.patch)). Each step of its AVX2
loop makes two lookups, for a length and a distance or for up to four literals. I expected half the time. The loop took 18% less over
four loads, but its tables cost about 10 µs a block. In all, it was 3% slower on generated requests of 512 spans, 24% on the captures,
and 36 to 132% on requests of 32 spans. Keeping short non-overlapping matches in the portable loop changed nothing.
