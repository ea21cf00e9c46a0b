# Upgrades, `init`, `restore` and lost replicas

All runs used real processes in a private network namespace, with a window of 2 s, buckets of 5 s and a lookback of 10 s.

## Upgrades

A client sent 80 traces a second, with links in 6%, late spans and retries, and recorded every answer and the export. A checker computed the expected windows,
counts, groups, late spans, `new` and `subset_of`, and compared each record that the old binary had sealed, field by field. It found all four planted errors.

| Promise | Run | Result |
|---|---|---|
| Directories of 6669f42, 9eec188 and 43a59d3 open whole | ad857ca9; 3 or 4 nodes killed under load; about 30,000 spans and 500 to 900 compared records each | Holds |
| A migration survives crashes and an empty disk | 6669f42 to 9e561fbe, the others to 99ccc311; one disk emptied, all nodes killed three more times | Holds |
| A rolling upgrade and its rollback lose nothing | 99ccc311; 4 nodes, three upgraded, rolled back and upgraded again; 60,700 spans | Holds |
| The same with faults | ad857ca9; 3 nodes; SIGKILL, an old and a new node emptied, a pause, all killed when the version rose; 75,319 spans | Holds |
| The options of 43a59d3 still work | The flags of its 33 commands | Only `creation-delay` is gone, and has its upgrade step |

Records of 6669f42 differ as docs/operations.md lists. Two differences were added there: no lasting `has_late_spans`, and overlapping bins in one bucket.
Their percentiles are now the midpoints of unchanged bins. Two earlier runs at 200 traces a second and 10% links, on saturated cores, timed out in `status --wait`, and were repeated at the lower rate.

## Creation, restores and lost disks

| Promise | Run | Result |
|---|---|---|
| `init` creates one cluster | 4 times 8 concurrent calls; 10 calls interrupted by kills and emptied disks | Holds |
| Emptied founders that are cut off create none | 5 nodes, 20 s apart, then `declare-lost` | Holds; every loss is marked |
| Drills and two restores of one backup stay separate | 9 nodes under load, also from a backup of a running 43a59d3; an emptied node in two of the clusters | Holds |
| A node without a backup does not undo a restore | A seed and a non-seed, started first | It exits, and joins once emptied |
| One old or empty disk needs no operator | 6 rollbacks and wipes under load, 3 with a restart of all nodes | Holds; no mark |
| Old disks that ran apart keep their data | 3 of 6 nodes, 25 s apart | They exit with status 3. The cluster loses none of its own records, and marks the spans that it lacks. That is several failures, and rejoining would delete the only copies. |
| The same while the true history is stopped | 60 s apart | The true nodes exit and keep their directories, and the missing records are marked. Their message now says to save the directory. 23 records that were stored again changed `stored_at` without a mark. |
| A running later node exits after an unstamped rollback | 3 of 4 nodes | **Failed**, and [fixed](../bugs/deltas-of-another-history.md). Its [replicas](../bugs/replicas-of-another-history.md) then still stalled shards, which is fixed too. |
| Only `declare-lost` gives up committed entries | 2 of 3 and 2 of 5 nodes emptied beside a lagging replica | **Failed**, and [fixed](../emptied-quorum.md). Two rolled-back replicas are a stated limit. |
| A shorter retention needs the header, and the CLI asks | 8 requests, and three answers on a terminal | Holds; a rejected request changes nothing |

## Not checked

Helm, credentials, agents during an upgrade, damaged stores on processes beyond the runbook's test, and more than 9 nodes.
Only four of the tests that changed with `init` and `restore` were read, and none of those that went with format versions 3 and 4.
