# Independent check of keep rules, pins, search and `changes`

An application on the Go SDK sent half of its traces directly and half through an agent, and recorded each request with its arrival time. A separate evaluator of filters computed
the expected results, and detected a planted error in a search. All runs had three nodes on a busy machine, and used 6d9c9c77 unless a row names another commit.

| Promise | Run | Result |
|---|---|---|
| Each match within the limit is stored once, whole and with its group, and `matched` is exact | 18,001 traces, and 30,001 on 3290bf50. 27 rules, of which 8 were added and 8 removed under load, on IDs in variable slots, masked values, arrays and events. Nodes were killed and paused. | No difference. In the second run, 121 traces with a repeated request were exempt, but the counts agreed too. A third run, with the fix below, differed only among its 150 exempt traces. The flows' counts add up to the traces sent. |
| A pin stores the recovered trace, and its late spans apart | 104 pins in those runs, 44 of them of dropped repeats | The bytes equal the recovered ones, and the late spans those sent. |
| Kept traces delay no representative | 900 traces a second, linked by one batch or in chains | Never more than 6.1 s. With chains and a limit of 1,000, **groups of flows and sealing were minutes late**: [partly fixed](../bugs/kept-groups-delay-flows.md). |
| A search finds each stored trace once, with its role | Up to 420 listed and random filters on 10,608 and 17,524 traces in three shards, with pages of 3 to 1,000 and a killed node. Filters with over 2,500 matches were skipped, apart from one for all traces. | No difference |
| The same while traces are added and expire | Pages of 50, with a retention of 60 s | None missing, extra or repeated |
| The same for large traces | 150,000 spans, before and after 6,000 further traces | Found by the first and the last span |
| The page | 416 matches over its pages, a trace and the rules, with a paused node | The same counts as the API |
| Bad filters | 19 typical mistakes and unsupported constructs | Each error has the column and the cause. |
| `changes` lists three bad deploys first, and nothing for steady traffic | 800 traces a second, with a killed node. A new failure, failures from 2% to 38%, and 3% slow requests. | Each list had only its deploy's flows. 30 s of steady traffic gave no entry. |
| Sorted and filtered pages of flows; `diff` | 210 combinations against a full listing; 30 failing flows | No difference. Each was compared with a successful flow of its root. |
| Identity changes before one boundary take effect together | Three changes. A node was paused after the first, until after the boundary. | Both buckets have the expected flows. |
| A large flow whose only new label comes last is `new`, and its torn traces are not | 1,502 distinct labels; 150,002 spans; six tears | As promised |

A truncated shape has every label of the services that it omits. So a flow with a new label and **fewer** spans than an earlier truncated one is its subset, as specified, and `changes` then
names its missing spans but not the added one. For the same reason, a torn trace can name another large flow than its own.

## Changed tests

`TestIdentityChangesAreSpacedAndPruned` and `TestIgnoredSpansKeepTheirLabelsFromABucketAfterTheUpgrade` follow the changed definition, and so does the reference of package `subset`. The other changed tests were not compared.

## Not checked

More than three nodes, upgrades, the export of kept traces, a full store, the spool, a large kept trace, an hour of steady traffic, and the speed of a search. The JavaScript SDK ran only the tutorial.
