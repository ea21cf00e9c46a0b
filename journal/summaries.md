# The summary of format version 6

## Problem

Traffic metrics need every span's duration, kind and status at assembly, and keep rules a mask. The summary of version 5 had durations only
for roots and orphans, and took 35 bytes a span. The aim was 24 with the new fields, through a table of labels and a shorter digest of the times.
**It was missed: the summary has the new fields at the old size.**

## Where the bytes are

One epoch of one node, 350,000 spans, divided into sections as the index does it:

| | Default load, 256 partitions, 3 nodes | 400,000 flows, 1,024 partitions, 48 nodes | Replayed captures |
|---|---|---|---|
| Spans in a run | 2.8 | 2.8 | 1.6 |
| Distinct labels in the epoch | 80,000 | 112,000 | 322 |
| Distinct labels a span: in a section; in all that one node reads | 0.74; 0.33 | 0.86; 0.61 | 0.05; under 0.01 |
| Bytes of distinct templates a span, in the same two scopes | 8.2; 3.9 | 9.5; 6.8 | 1.3; 0.1 |
| Bytes a span, version 5 | 34.8 | 36.0 | 37.8 |
| With a digest of 24 bits | 32.0 | 33.2 | 34.5 |
| **With 48 bits** | **35.0** | **36.2** | **37.5** |

Trace, span and parent IDs alone take 15 bytes on the generated loads, and 22 on the captures. Durations and statuses take 3.

## Options

| Option | Result |
|---|---|
| A table of labels for each section | Not built. A reference of 2 bytes plus 0.74 × 8 is no less than the 8 bytes of a label. On captures, templates are already shared. |
| One for each reader | Not built. It saves up to 4 bytes with 3 nodes, 3 with 48 and 1 on captures, but sections could no longer be stored and relayed apart. |
| One that outlives the epoch | Not built. Each of 48 readers would mirror the table of each writer, and an index would stop being a function of its log. |
| Merging the runs of a trace and service in a request | No gain: the spans of both loads are already consecutive. |
| Span IDs of 6 bytes | Not built. A trace of n spans has a collision with odds of n² / 2^49: about once a day at 800,000 traces a second with a heavy tail. |
| A hash of the span name, 4 bytes | Not needed: a label determines its service and name. See [traffic-counts.md](traffic-counts.md). |
| A digest of 24 bits beside the duration | **Built, and wrong.** See below. |
| A digest of 48 bits | Chosen |

## The digest

The digest matters only for spans with equal IDs, parent and label. I computed the odds for a pair, 6 in 10^8, and took them for negligible.
But they grow with the square: a client with a constant span ID and 100,000 spans of one duration has 5 × 10^9 pairs, so 300 false copies in each
trace, and each such trace became a flow of its own. `TestSpansThatDifferOnlyInTimeAllCount` showed it. A writer cannot widen only the digests that need it,
because the spans may come in separate requests.

With 48 bits, that trace has a false copy with odds of 2 in 100,000, and a pair 4 in 10^15. Version 5 had 62 bits, and 1 in 10^9 for that trace.
The bits are those of the same hash, so a copy is recognized across the upgrade.

## Durations

Five decimal digits cannot tell 2 ms from 2.00001 ms, but a histogram's bounds are inclusive. One more bit says that the duration was rounded. Bins are
then exact for any bound of five digits, and the middle of the range gives sums without bias, within 0.005%.
