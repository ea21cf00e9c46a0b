# Histories on the final code

A model that wrote neither the code nor the earlier checks ran these on 74e77469 and b3130f5a. **No run lost an acknowledged span without a mark, or gave a wrong answer.**
All processes shared four cores of a busy machine, with their data on tmpfs. The product code of 6f0de36c, on which the recorders were prepared, equals that of 74e77469.

## Histories

The recorder of [the earlier histories](histories.md) sends 250 to 300 traces/s of skewed flows. One trace in ten has links, and some are late, torn or resent. Each attempt has a marker trace,
which shows whether and when it was saved. The checker's own model covers P1 to P5, counts, groups, reads and the export. These parts are new:

- Nine in ten requests pass through three real agents, which are killed, stopped, paused and cut off in turn, at the same time as the nodes' faults.
- The model recomputes `new` and the fingerprint in `subset_of`, and requires that neither changes.
- No traffic counter of spans may decrease between scrapes. The last scrape must have the exact count of each operation, and the late counts of `/late`.

The checker detected 52 of 52 planted errors, nine of them for the new parts. One plant assumed a 2 s window and was no error at 4 s, so it was corrected first.

| Commit | Cluster | Faults | Spans | Verdicts, without markers | Sealed within |
|---|---|---|---|---|---|
| 74e77469 | Nine nodes in three zones, agents | 12 of nodes and zones, in sequence; 17 of agents | 434,589 | 1,600 new, 537 subsets | 18 s |
| b3130f5a | The same | 12 and 18 | 434,307 | 1,552 and 575 | 15 s |
| b3130f5a | The same | 16 of nodes, two at a time; 15 of agents | 385,428 | 1,521 and 526 | 51 s |
| 43a59d3 to b3130f5a | Five nodes, no agents | Four nodes upgraded and rolled back, then all upgraded, by SIGTERM or SIGKILL; then a kill and a partition | 392,051 | 325 and 141, after the upgrade | 50 s |

The sequences have kills, pauses, partitions, a crash loop, an empty and an old disk, and a zone that is cut off, then one that is killed. Last, a zone's three disks are destroyed,
and it stays down until every bucket is sealed. Window, bucket and lookback were 4, 10 and 40 s, and 2, 5 and 10 s in the upgrade, which also reuses trace IDs.

## Features

These runs use real SDKs and TLS. All but the loss of the metadata use the scripts of [the earlier check](soak-and-features.md), whose comparison of spans detected 7 of 7 planted errors.

| Run | Commits | Content | Result |
|---|---|---|---|
| Features | 74e77469, b3130f5a | 13,000 payments on five nodes under kills, pauses, partitions and emptied disks: recovery, pins, a keep rule, 38 searches, masking, erasure, the export, and 10,000 links into an S3 archive | No violation. The links were followed within 65 and 73 s. |
| Spool | 74e77469, b3130f5a | Two stops of the cluster, 28 SIGKILLs of agents and a full disk, with 10,444 and 11,082 traces | Every acknowledged span was readable. |
| Archive | b3130f5a | Links while S3 is down or has a truncated object; expiry | No violation. The one missed period was named. |
| Loss of the metadata | 6f0de36c (twice), 74e77469, b3130f5a (twice) | Masking, a change of keep rules and four erasures. At once, three of six disks with all metadata replicas are destroyed, and then declared lost. The survivors restart or keep running, and in one run the three return empty first. | No read, search, link or file had an erased value. Masking and the rules held. Every unreadable trace was in a marked bucket. |

Before the erasures, the same search for values found them in 23 to 25 of 25 traces. The one miss that was examined was 0.65 s old, and so not yet recoverable.
The search of files is weak evidence, because many are compressed: in one run it also missed a value that was not erased.

**An incomplete answer.** If both copies of a trace's spans are destroyed before their upload, its bucket is marked `may_have_lost_spans`, but the archive names no missed period, neither in `status` nor in the 404.
In one run, 12 such traces had an index entry, and got 503 with `no such object` instead. The script counted those as violations, and now permits them in marked buckets, because such a read cannot be complete.
Once, a later link to a stored trace of a marked bucket stayed in `unresolved_links`, although its source joined that trace's group.

## Changed tests

The review read the changes of existing tests and oracles from 19740555 to aedd3300, whose product code is that of b3130f5a. No test was deleted or skipped.

| Commit | Change | Judgement |
|---|---|---|
| 3844defb | The simulation waits 10 minutes for links into the archive, instead of 2. | **Less strict.** It is the specified bound, but counts from the start of the check and not from the link. So it would accept a link that is a few minutes too slow. Other users of the verifier keep their timeout. |
| c95fc0c5 | An agent's timeout counts as all its attempts that may have been saved. | Looser upper bounds, and correct: each saved delivery of a late span counts. Lower bounds are unchanged. The verifier trusts the agent's number. |
| c7935b38 | The benchmark allows a late save for at most 4 s through agents, instead of 2 minutes. | Stricter |
| a03b69ab | The bound on the size of JSON skips data without a resource. | Narrower, and correct: the bound only sizes the buffer for a large part of a trace. Such data must now render as an exact text. |
| c6eb8d35 | The verifier accepts a masked hexadecimal ID that has the form of a magnetic stripe. | **Less strict.** The pattern is as narrow as the masker's rule. But the specification spares every hexadecimal ID, so this accepts a rare false positive, which [the agent's page](../../docs/agent.md#masking) now states. |
| 049f19df | A script tolerates a failed `declare-lost` if the remedy changes within 5 s. | **Less strict than necessary.** It accepts any failure, and not only the refusal of a recovered node. |
| aedd3300 | `takeover_exceeds_small_budget` is `intermittent` instead of `fixed`. | A reopened bug, which no longer fails CI |
| 3524faba | The damage tests wait until applied rows are synced. | A precondition. No assertion changed. |
| daaf9935 | CI runs the package `test` only with the tag `long`. | No file is excluded by that tag, so no test is lost. |

The other changes add assertions or follow a signature. Several new tests are expected failures, and are listed in the [known issues](../../docs/known-issues.md).

## Not checked

- Power losses, real disks, clock faults, overload, high rates, the default settings and more than nine nodes.
- An upgrade through agents, with a spool or with an emptied disk, and the migration from formats 3 and 4.
- Exact late counts through agents. Further saved copies have unknown times, so the model has a range, and assumes at most 12 copies after an agent's timeout. Trace IDs are not reused there.
- Verdicts under `max_sibling_count`, duration bands, name rules or expiry, and from before the upgrade's end. The service graph, histogram bins and exemplars.
- `may_be_partial` after an agent's refusal. Up to all records of a history with faults had the mark, so these runs do not show that it is rare.
- Erasure with a restore, the audit log and the web page.
