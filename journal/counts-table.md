# The table of counts

## Problem

A shard with 125,000 flows stopped at 130,000 claims/s, and the target is 1 million. At 32,768 flows the
[journal of claims](claims.md) was folded and the cache emptied, so most claims read their flow's counts from the segments again.
Below that limit, at 20 million spans/s with 400,000 flows, claims still took 11% of the nodes' CPU time, mostly in cache misses.

Three requirements conflict. The table must fit each node's memory budget, all replicas must fold at the same command, and the
journal that a restart replays must be bounded.

## Options

| Option | Outcome |
|---|---|
| A higher constant limit | Not built. 125,000 flows take about 28 MB, and a node may hold 16 shards, so no constant suits both 1 GiB and 64 GiB. |
| Each replica caches what its budget allows, and the fold keeps its constants | Not built. It saves the reloads, but a fold still writes about one whole histogram for each claim. |
| Segments hold differences, and memory only the set of flows | Not built. At two claims for each flow and fold, nearly every claim would pass through the leader's merges. |
| Only the leader counts, and proposes the segments | Not built. It would save up to two thirds of the remaining cost, but each new leader would rebuild the table before it answers. |
| Report repeats less often | Not built. A partition's cursor proves that an interval is counted, and releases its data, so held counts would need a second cursor. It saves nothing where a node sees a flow less than once in that period. |
| Each report carries a limit, from the budgets of the shard's replicas | Chosen |

[The format](../docs/formats/registry.md#counts) has the rule. A limit of zero gives exactly the rule of format 5, so there is one
code path. A fold writes only the entries that the journal mentions, and keeps them all. Decisions use only those entries, which a replay
restores. The journal may grow to four times their size, so a fold's share of a claim does not depend on the number of flows.

A flow's bins were a sorted list of 8 bytes each, which a claim searched. They are now an array of 16-bit counts from the shortest to
the longest duration, with the rare carries in a map. So the address of a bin follows from the entry, and can be prefetched.

## Floor

This is calculated. A claim reads a slot, an entry and a bin, each at an address that the previous one gives: three
serial cache misses, or about 30 ns if those of many claims overlap. Decoding its 41 bytes takes about 15 ns, four copies on the way to the
memtable 15 ns, and its share of a fold 20 ns. That is about 80 ns.

## Measurements

All figures are provisional: other work held the 32-core AMD EPYC machine at a load average of about 100.

`go test ./internal/store/registry -run '^$' -bench ApplyReport -benchtime 400x` applies and commits reports of 8,192 traces, and evicts the core's
cache between them. It has no Raft log and no merges. The table has thread CPU time in ns for each claim, as the range of three rounds with fresh seeds.
In each round the builds ran side by side on the same four cores.

| Flows | Uniform, before | After | Zipf, before | After |
|---|---|---|---|---|
| 2,500 | 654 to 780 | 319 to 355 | 864 to 960 | 327 to 391 |
| 25,000 | 1,257 to 1,438 | 240 to 264 | 1,546 to 1,596 | 298 to 376 |
| 125,000 | 4,777 to 5,593 | 260 to 379 | 3,240 to 3,965 | 334 to 386 |
| All unique | 4,708 to 5,494 | 1,179 to 1,258 | | |

With 125,000 flows the new runs have only one fold, and none under Zipf, but they include the first claim of every flow.

Each change alone, with uniform flows:

| Change | Flows | Without | With |
|---|---|---|---|
| The new table under the rule of format 5, as during an upgrade | 125,000 | 4,777 to 5,593 | 3,952 to 4,359 |
| The limit in the report | 125,000 | 3,952 to 4,359 | 260 to 379 |
| Batches of 64 claims with prefetching, against batches of one | 25,000 | 672 to 787 | 258 to 335 |
| | 125,000 | 919 to 980 | 285 to 353 |
| A journal of four times the entries' size, against twice | 25,000 | 258 to 335 | 201 to 263 |
| | 125,000 | 285 to 353 | 297 to 317 |
| Failed: decoding a report without its two copies | 25,000 | 258 to 335 | 259 to 315 |
| Failed: a fast path for short varints | 25,000 | 258 to 335 | 254 to 308 |

The last two are within the noise, and are in [experiments/claim-decoding.patch](experiments/claim-decoding.patch). Dense bins and the single
pass over a report were not measured apart.

Three real nodes with one shard and their client shared four cores, and got 300,000 traces/s of 125,000 uniform flows, once for each build:

| | Claims/s | `applyReport`, ns for each claim | Decision lag at the end |
|---|---|---|---|
| 43a59d3 | 74,000 | 4,600 | 14 s |
| Now | All 300,000 | 210 | 1.8 s |

The cores could not generate 1 million claims/s, so that rate follows only from the cost. `gen --verify --flows 125000 --once-only 0.2` found no
violation in 1,432,837 traces and 413,775 records, with budgets of 3 GiB, 3 GiB and 700 MiB, while two nodes were killed and restarted in turn.

## Costs and what remains

- At the ends of these runs, a restart with 125,000 flows took up to 1.1 s, against 0.1 s before, and with 25,000 flows 0.1 s, against 0.3 s. The largest journal was not timed.
- A shard's journal takes up to 256 MiB of disk, against 8 MiB. It exceeds 8 MiB only from about 10,000 flows on.
- Beyond the limit, folds and reloads return. 125,000 flows need a budget of about 1.3 GB for each shard of a node, and 64 MiB hold about 290,000.
- The floor of 32,768 flows applies to the smallest budgets too. A replica that starts with less memory than the others replays their journal once.
- A claim costs 2.5 to 4 times its floor. The sender's 640 ns for each claim, in a map, a sort and the encoding, now equals the three replicas' cost together.
