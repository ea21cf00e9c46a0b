# Variants of one large flow stopped all verdicts

**Found by** a model tester (`subset_search_is_quadratic`).

**How it showed.** One service sent 500 traces a second, each with 151 fixed spans and a random half of 60 others. From 20,000 shapes on, no flow got a verdict and no bucket was sealed.

**Cause.** A search made binary searches in the postings of each label, for every larger shape with the rarest label. The signature of 64 bits rejects nothing at 200 labels.
Chunks were limited by their postings, so they had only about 1,000 such shapes. A search that had timed out kept running, beside its retry.

**Fix.** A label of at least one in 64 shapes of a chunk has a bitmap, and a search intersects 32 words at a time, the rarest labels first. Truncated shapes are searched by words too.
Chunks merge token by token and are limited by their bytes. A search is a [job](shard-read-timeouts.md), which stops when it is cancelled.

Microseconds of one shard for one candidate (`BenchmarkVariants`), on one core of a shared AMD EPYC, one run each:

| Variants in the shard | 4,000 | 40,000 | 400,000 | Bytes a shape |
|---|---|---|---|---|
| Optional spans: lists | 1,457 | 11,311 | | 431 |
| Bitmaps, a word at a time | 5.2 | 17 | 128 | 91 |
| **Bitmaps in blocks** | | 8.4 | | 91 |
| 5% of 200 spans dropped: lists | 718 | 8,708 | | 451 |
| Bitmaps, a word at a time | 11 | 46 | 427 | 90 |
| **Bitmaps in blocks** | | 33 | | 90 |

A word at a time, the workload "overload" of the [first design](../subset-rule.md) took 7.5 s instead of 4.0 s, and 11 s with more bitmaps, because of mispredicted branches. In blocks it takes 4.3 s,
at 151 bytes a shape instead of 115. "Variants" takes 1.2 s instead of 1.5 s.

Three nodes of one core, still a word at a time. The backlog stayed within 2 s, and the last bucket was sealed 3 s after its end.

| Rate | Shapes | CPU of a node, early and at the end | Its memory |
|---|---|---|---|
| 500/s | 60,000 | 18% and 19% | 138 MiB |
| 1,000/s | 600,000 | 34% and 38% | 165 MiB after 50,000 shapes, 250 MiB at the end |

**Still open.** The cost is 250 to 1,300 times lower, and still linear: 0.2 to 1 ns for each variant of the same flow. The rule asks for the smallest superset, which includes the problem of orthogonal vectors,
and no known index of near-linear size answers that in much less than linear time for all inputs. A trie in each chunk was considered and not built. It would lower the constant, but a bounded memory for merges keeps the number of chunks linear.
Only a limit on the service bounds the cost. `TestSearchAmongTenTimesTheVariantsVisitsFewMoreChunks` is expected to fail.

**Tests.** `TestVariantsOfALargeFlowTakeAboutABitForEachLabel` and `TestIndexOfManyVariantsAgreesWithAScan`.
