# Independent check of new flows, subsets and the read fixes

A reference of the subset rule, written from the specification and kept outside of the repository, recomputed `new` and `subset_of` of every record from its
stored spans. It detected a planted verdict. All runs had three nodes on a busy machine. Results are for 3c0d7bef unless a row names another commit.

| Promise | Run | Result |
|---|---|---|
| No torn trace of a known flow is `new`; other flows are `new` in their first bucket | Seven runs of 24 Go SDK processes, four of them through six agents. Clients crashed or overflowed their queues, and in six runs a node was killed, paused or cut off for 40 s. 21,000 torn traces. | All 10,888 records agree. No false `new`. In two direct runs, clients lost or delayed 25 of 130 real flows. |
| The rule under each identity setting | Two runs (the second on 4cb737ca) of 910 random flows with ten tears each: ignore and name rules, bands, `max_sibling_count`, tag keys, shared span IDs, external parents, four identity changes | No false `new`. Of 11,043 records, 15 differ (below). |
| The rule on real traces | 4cb737ca and the fixes after it. All captures, and six tears of each flow. | All 1,781 and 1,646 records agree. |
| Truncated shapes and cut labels | 70 cases with up to 120,000 spans | No torn trace is `new`. [One bug](../bugs/unnamed-omitted-services.md) is fixed. Six new flows are subsets: the known issue "Subsets". |
| Expiry | Retention of 30 s. The larger flow expires and returns; a subset's first record expires. | [One bug](../bugs/expired-verdicts.md) is fixed. |
| The fields never change, and arrive within 15 s | Polled during the random runs | No change. At most 3 s after `stored_at`. |
| `may_be_partial` | The SDK runs, with a window of 15 s; a fixed limit of one service | No gap. From at most 15.6 s before a fault until 72 to 75 s after a kill or a cut, and 91 to 97 s after the start of a pause, which ends with refusals. None without a fault. The limit marked its subset and a rejected trace, and no other flow. |
| `new`, `subsets` and `new_incomplete` of `changes` | Eight ranges of the random runs; the CLI; screenshots of three views | The lists equal the reference's. |
| Envoy's status key; incomplete shapes in `changes` | The two reported cases | Fixed |
| A search finds every stored trace by its tags | 545 searches by the tags that the route shows on 34 traces, 22 of them only linked, with every type of value | All found, none twice |
| UNAVAILABLE without a quorum | Two nodes killed while the overview was open | **The page blamed its own node for 7 s**, because that status took 9 s. Fixed: its timeout exceeds the node's. |
| Retry, Back, "First seen", expiry in `explain`, `--tag` | Six failed loads, three ways back, and variations | As specified |
| An acknowledged trace is readable whole in its period, and its late spans apart | 971323d4. 19,000 reads of 4,700 traces on all live nodes, with one node killed or paused for 36 s | No missing, extra or changed span, and no error status. Open traces and late spans lag by under the permitted 5 s. Two connections failed in the run with the kill. The slowest read took 10.9 s, in an earlier run with a pause. |

## Differences that remain

- The reference was changed twice to follow the documented rule: a shared root allows a lower band, and an ignored orphan is left out even if it shares its ID.
- The 15 records are subsets either way or subsets instead of new. Those examined had a shared span ID under `max_sibling_count`, or appeared only when spans of one ID could disagree on their parent.
  `missing_span_count` was lower than the reference's in the examined ones of 47 subsets, all of which were under `max_sibling_count`.
- Five torn traces were `new` although a whole trace had opened under a second earlier. A later repeat had won the claim of that never-seen flow.
- `other_incomplete_count` was 1 to 4 below the reference's 371 to 1,530. The code treats a fragment with the fingerprint of a flow of the baseline as that flow, which probably explains it.
- `--tag otel.status_code=error` gives an empty table, because values match in their own case.

## Replaced tests

Nine changed tests of the rule and the reads were compared with those of 43a59d3. They follow changed definitions. `TestLimitedServiceMarksOnly…` had lost its assertion on `changes`, which is
restored. The two tests `TestCallerThatIsFirstStored…` are deleted, since a limit no longer marks callers.

## Not checked

The JavaScript SDK, more than three nodes, a spilled index, upgrades, an outage of the metadata, the shipped alert, the deleted tests of the receivers, and the cost of `changes` with many expired first records.
