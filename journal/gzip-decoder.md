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

## No gain from a faster serial loop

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

## Six lanes in one block

All three attempts kept one chain of dependent lookups. A generated span has about 110 codes, of which 12 pairs are matches, and a
captured one 65 with 9. At 7 cycles a lookup and two mispredicted branches a match, that chain is the measured time.

So six lanes now decode one block at once, from bit positions 256 bytes apart. Huffman codes synchronize themselves, so a lane
that starts inside a code soon reaches a position at which its predecessor also starts one. The decoder checks that, and uses a
lane only from there. A step is nine instructions, with no branch on the kind of code. A second pass writes the literals and
matches. Where lanes do not meet, the portable loop decodes the rest of the block. Interleaving two requests was not built: it
gives two chains instead of six, and makes one request wait for another.

The cells are ns a span, as the median of 25 passes over Collector-encoded requests on a Zen 3 virtual machine, one run. Each has
two figures: for compress/gzip's default level, and for the generator's level 2. The small requests had up to 32 spans, and their
time is divided by 32, so compare only within a column.

| | Generated | Captures | Small, generated | Small, captures |
|---|---|---|---|---|
| Serial | 443, 434 | 252, 310 | 361, 493 | 329, 493 |
| Lanes | 250, 273 | 192, 230 | 286, 336 | 344, 480 |
| Also a one-pass sort for the tables, no tables for an empty final block, and long matches without a loop | 227, 237 | 172, 211 | 211, 204 | 198, 205 |

- **The gain depends on the core's other thread.** On a saturated Intel machine it is 22 to 30%, not 32 to 49%: lanes need
  execution ports where the serial loop only waited. A node's own time for inflating the captures fell by 16% there.
- The lanes make 15 to 24% more steps than are used. The floor is about 2.3 cycles a step and 15 a match, or 150 ns for a
  generated span and 100 for a captured one, without the tables and the checksum.
- The portable loop is as fast as before. Both paths are compared with compress/gzip, and 2 million fuzz inputs found no difference.
  The lanes read only a padded copy of the input, and the second pass checks each distance and the end of the output.
- Within the noise: prefetching the output, copying only 32 bytes of a short match, and a spacing of 400 bytes.
