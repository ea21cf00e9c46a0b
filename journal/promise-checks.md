# Which independent run checked each promise

The first two tables cover format version 6. Each link names the record of a model that did not write the code. Those runs had at most eleven nodes on one busy machine, at low rates, and
each record names its commits. The soak, the runs with SDKs and the history with the default settings are in [one record](checks/soak-and-features.md).
The [final histories](checks/final-histories.md) followed the last fix, on 74e77469 and b3130f5a.

The checks of b00fde79 and of its fixes have [their own entry](checks/fixes-after-b00fde79.md), with the promises that they covered.

## The five promises

| Promise | Checked by | Nobody checked on real processes |
|---|---|---|
| P1: acknowledged spans survive, and overload only refuses | [Histories](checks/histories.md), [those of the new data path](checks/histories-of-the-new-data-path.md), [the agent](checks/agent.md), the soak, the [final histories](checks/final-histories.md) through agents | The fsync itself, which needs a power loss; sustained overload |
| P2: a representative within 2 minutes | The same histories, for a node or a zone; the soak; the default settings | The deadline at the target's rate, which only [the developers' run](target-run.md#the-fifth-run) covers |
| P3: one representative, which never changes | The same, also under four faults at once and [through upgrades](checks/upgrades-and-restores.md), with the final one from 43a59d3 and its rollback | |
| P4: whole traces and groups | The same, with unusual spans, traces of 270,000 spans and groups of 2,500; SDKs | Groups at the default limits |
| P5: late spans are counted and kept apart | The same; [reads of late spans](checks/traffic-and-archive.md) | Exact counts through agents under faults, which are ranges |

## The sections of the specification

| Section | Checked by | Nobody checked independently |
|---|---|---|
| The user and the load | Only the developers' [runs on real machines](../docs/scale.md), which missed the target | All of it |
| Promises: old and empty disks, zones, `declare-lost`, 503 | [Histories](checks/histories.md), [restores](checks/upgrades-and-restores.md), the soak, the final histories | Slow disks under the logs, relays, over eleven nodes |
| Creating and restoring a cluster | [Restores](checks/upgrades-and-restores.md), [the manual](checks/manual.md) | Helm; with credentials beyond the manual's commands |
| Settings | [Identity settings](checks/subsets.md), [their changes](checks/keeping-and-search.md), [the manual](checks/manual.md), the default settings | The notice of missing tag keys |
| Time | [Histories](checks/histories.md), with faulty clocks | Clock faults on a network with latency |
| Flow identity | [Subsets](checks/subsets.md), [unusual spans](checks/histories-of-the-new-data-path.md) | |
| New flows and torn traces | [Subsets](checks/subsets.md), [large flows](checks/keeping-and-search.md), [upgrades](checks/upgrades-and-restores.md), the final histories | The shipped alert; an outage of the metadata |
| Link groups | [Limits and windows](checks/histories.md); links into the archive by SDKs and the soak; the final histories | Targets that are hours old; the ten minutes under load |
| Ingest | [Protocols](checks/protocols.md), [limits and bad input](checks/agent.md), TLS and JSON by SDKs | The Java and .NET SDKs, Envoy |
| The agent | [The agent](checks/agent.md), [protocols](checks/protocols.md), the spool by SDKs, partitions and memory by the soak, the final histories | DNS, slow links, the unit, the DaemonSet, an upgrade with a spool |
| Filters | [Random filters](checks/keeping-and-search.md); [Tempo's source](checks/soak-and-features.md#specifications-and-sources), from which the precedence of `&&` differs | |
| Repeats on demand | [Recovery](checks/subsets.md), [rules, pins and search](checks/keeping-and-search.md), [a directory](checks/traffic-and-archive.md), S3 by SDKs, the soak, the final histories | Every figure of speed and cost; a full store; Amazon S3; Grafana |
| Traffic metrics | [Traffic](checks/traffic-and-archive.md), the soak, [`changes`](checks/keeping-and-search.md), the final histories | The expiry of idle series; the alerts |
| Personal data | [Masking in the agent](checks/agent.md); masking in the nodes, and erasure, by SDKs; both across `declare-lost` by the final histories | The audit log; `--mask-exempt-keys` on the nodes; erasure with a restore |
| Commands | [The manual](checks/manual.md) | The default ports |
| Read API | The reads of all histories; [pages and filters](checks/keeping-and-search.md) | The estimates of `/services` |

The developers' tests and [simulation](simulation.md) cover much of the last columns.

## Earlier releases

A review of the second release numbered its 217 promises by area. The table gives for each number the first of these runs that checked it.

| Run | Commits | Content | Result |
|---|---|---|---|
| Histories | 842acca, c3b9132 | Five recorded histories on 3 to 7 nodes: 2.3 million spans and 128 faults. The checker detected 42 of 42 planted errors. | Nothing was lost. With 50 ms of latency at one node, 31 arrival times were 100 ms early (CORE-6). |
| Limits | The same | Budgets of linked traces under kills, and 39 million spans of overload with faults. No error was planted. | No violation |
| Clients | f0a77d7, 40c8ef7 | Two histories with the export, `dump` and the Jaeger routes: 283,000 spans, 24 faults, 8 of 8 planted errors. The Python SDK and `send`. | No violation |
| Operations | 842acca to a4b0475 | Ten random sequences of runbook steps under load, old backups, 52 moves, and upgrades with TLS. Errors were planted only in records, counts and spans. | No violation |
| Reviews | 5d7765d to 3f77226 | Five attempts to break the fixes, with rollouts, drains under faults, and 2,414 traces compared with the second release | See the finds |
| Finds | As above | One script showed the promise broken in one way. Each is fixed or a [known issue](../docs/known-issues.md). | |

| Area | Histories | Limits | Clients | Operations | Reviews | Only by a find | Not by these runs |
|---|---|---|---|---|---|---|---|
| BRIEF | 1 to 5, 7, 8 |  | 9 |  |  | 10 | 6, 11 to 16 |
| CORE | 2 to 14, 17, 20 to 23, 26, 28 to 31, 34 |  |  |  | 27 | 1 | 15, 16, 18, 19, 24, 25, 32, 33 |
| LINK | 1 to 3, 5, 8, 9, 12 | 10, 11 |  |  |  |  | 4, 6, 7, 13 |
| FAIL | 1, 4 to 6, 24 |  |  |  | 3, 7, 9, 10, 15 | 2, 12 to 14, 22, 23 | 8, 11, 16 to 21 |
| INGEST | 2, 15 |  | 1, 16 |  |  | 13 | 3 to 12, 14, 17, 18 |
| OVERLOAD | 8 | 1 |  |  |  | 7, 9, 14, 15 | 2 to 6, 10 to 13 |
| READ | 1, 2, 5, 6, 9 to 13, 18 |  | 24, 27 |  |  | 16, 17, 21, 22 | 3, 4, 7, 8, 14, 15, 19, 20, 23, 25, 26, 28, 29 |
| EXPORT | 1, 2 |  |  |  |  | 3 to 5, 8 | 6, 7 |
| OPS | 7 |  |  | 5, 6, 8 to 12, 14, 16, 18, 19, 23 |  | 2, 3, 13, 15, 17, 31 | 1, 4, 20 to 22, 24 to 30, 32 to 34 |
| SEC |  |  |  | 8, 9 |  |  | 1 to 7, 10 to 16 |
| TOOL |  |  | 3 |  |  | 1, 2 | 4 to 10 |

### A check of 9f8dcd0

A further independent test ran on 9f8dcd0, with the checker of the histories. It found no lost data and no wrong answer.

| Run | Spans | Faults | Result |
|---|---|---|---|
| Nine nodes in three zones, with links | 482,235 | 51, overlapping | Sealing took up to 190 s. Only 4% of the records were unmarked. |
| Five nodes with the export | 786,790 | 17, one at a time | Four buckets were sealed after up to 136 s. |
| No fault | 169,815 | None | No mark, and all 3,081 flows were announced. |
| Three graceful rolling restarts | 401,711 | 28 restarts | No mark, and all 14,149 flows were announced. |

Other tests saturated the shared disk for two minutes. The four late buckets date from then, and no control ran, so the deadline under
one fault is not confirmed on this commit. The last two rows are reruns, mostly on tmpfs: in that stall, nodes refused spans, and two restarts took over
90 s. The checker also flagged eight `pending` explanations without a fingerprint, which no promise requires.

### Checks of bd27b86

Three further independent tests took most promises of the last column, many of them only in part. They found 19 bugs, and no node lost an acknowledged span
under a single fault.

| Test | Runs | Promises |
|---|---|---|
| Core | Histories on 3 to 5 nodes with clock, disk and network faults, retention and large traces, and one on 129 nodes with 13 faults. 48,000 traces against a model of flow identity. Delayed commands and floods. | BRIEF-6, 11 to 14; CORE-15, 16, 18, 19, 24, 25, 32, 33; LINK-4, 6, 7; FAIL-8, 11, 16 to 21; OVERLOAD-2 to 6, 10 to 13 |
| Clients | 229,000 spans from the Go SDK under 18 faults, unusual values in every read, and 37 views of the page | INGEST-3, 5 to 7, 9 to 12, 17; READ-4, 7, 8, 14, 15, 23, 25, 28, 29; TOOL-7, 9, 10; SEC-16 |
| Operator's tools | 19 histories of runbook steps with TLS and zones, a new authority under a real agent, and five alerts in Prometheus | OPS-20, 22, 24, 27 to 29, 32 to 34; SEC-3 to 7, 13 |

[Later checks](#checks-of-a89aa78) took the remaining 30 promises.

### A check of d851cb9

A further independent test recorded 25 histories with 3.9 million spans, links and the export, four of them on a916a15. Its checker detected 46 of 46
planted errors, and found no violation. The data was on tmpfs, and no run had disk errors, wrong clocks, overload or TLS.

| Runs | Faults | Result |
|---|---|---|
| 4 on nine nodes in three zones | 115, overlapping | Sealed within 136 s. Most records were marked, so these say little about `new`. |
| 12 | 70, one at a time | Sealed within 64 s |
| 1 | 15, in quick succession | Sealed within 92 s |
| 8 | None, or 94 graceful restarts, joins, drains and removals | No mark, and every flow was announced. |

### Checks of a89aa78

Three further independent tests found 22 bugs.

| Test | Runs | Passed | Checked in part | Broken |
|---|---|---|---|---|
| Core | 15 histories on 4 to 128 nodes, without an unmarked loss or a wrong count. 46 of 46 planted errors. Several sealed late under multiple faults or on saturated cores. | LINK-13; READ-19, 26 | READ-20. BRIEF-15 and 16 were only read. | READ-3 |
| Clients | 610,000 spans under faults | INGEST-8, 18; EXPORT-6, 7; TOOL-4, 6; SEC-1, 2, 10, 11, 14, 15 | TOOL-5, 8; SEC-12 | INGEST-4, 14 |
| Operator's tools | 510,000 spans and 240 faults during upgrades, rollbacks, restores and resizing, on tmpfs | OPS-1, 4, 25, 26, 30 | OPS-21 | |

J26 and J27 did not reproduce. No independent run has used Grafana, the Java or .NET SDK, systemd or Kubernetes.

### Checks of 7d3a50f and 00573ce

A history on 29975e5 and 7d3a50f, with nine nodes, 790,000 spans and 77 faults, had no violation. Its checker detected 43 planted errors. With faults,
74 to 90% of the records were marked. Three further independent tests of 00573ce found 16 bugs.

| Test | Runs | Result |
|---|---|---|
| Core | Ten histories on 5 to 12 nodes: 4.1 million spans and 70 single faults. One had the default window and bucket. | Three finds. With a short retention, 54 group members were not exported. |
| Clients | 231,000 spans and 36 faults against a model of the reads and the export. The JavaScript and Python SDKs, and 48 views. | Seven finds |
| Operator's tools | Ten runbook histories with zones and TLS on a real disk. Eight finished, with 269,000 spans. | Six finds |

### Checks of b77783a and 75d82c3

| Test | Runs | Result |
|---|---|---|
| Core, b77783a | 18 histories with 4 million spans, under overlapping faults, disk errors and limits. 44 of 44 planted errors. | Four finds |
| Clients, b77783a | 350,000 spans under 25 faults and a failing export backend, unusual encodings, the agent and two SDKs | Four finds |
| Operator's tools, b77783a | Ten histories of upgrades, restores, host names and full disks. The checker could not judge the four with expiry. | Seven finds |
| Histories, 75d82c3 | 20 histories with 4.6 million spans. 47 of 47 planted errors. Without faults, and in graceful restarts and upgrades, nothing was marked. | One find. The runs with a short retention were inconclusive. |

### The developers' runs

- **Soak, 00573ce.** Five nodes took 12 million spans in 100 minutes, through 164 faults, without a violation. Every bucket was sealed within 22 s.
  The two nodes without faults peaked at 136 and 130 MiB, above their budget of 128 MiB.
- **Soak, 86ef8d7.** Nine nodes in three zones took 21.6 million spans of skewed traffic with links in an hour, through 94 kills, stops, pauses
  and partitions. `gen --verify` found no violation, and every bucket was sealed within 33 s. The two nodes without faults peaked at 102 and
  95 MiB after 9 minutes, about 120 MiB after 30, and 145 MiB after 58, of a budget of 512 MiB. Whether that growth ends is not known.
- **Simulation, 3f77226.** Of the 1,200 seeds from 52000001 on, [one failed](bugs/full-replica.md#still-open).
- **Simulation, 828d15d.** All 2,000 seeds from 52001201 on passed.
- **Simulation, a89aa78.** All 4,000 seeds from 52003201 on passed.
- **Simulation, 2c24cde.** Of the 2,800 seeds from 52007201 on, 52009738 failed: three buckets were not sealed 121 to 127 s after their end.
  The link worker kept progressing [through a hub](bugs/hub-in-a-backlog.md), in the small batches of an even seed.
- **Simulation, 7d3a50f.** Seed 2 of `TestClusterCatchesUpDespiteASlowMachine` reached an excess lag of 10.001 s, which it had not on e50f05c.
  It is [fixed](bugs/slow-machine-after-suspension.md).
- **Soak, bd27b86.** Five nodes took 3.3 million spans in 110 minutes, through 168 faults, without a violation. Every bucket was sealed within 36 s.
  The two nodes without faults peaked at about 100 MiB after 12 minutes, 145 MiB after 62, and 153 and 165 MiB at the end, of a budget of 256 MiB.
  One's live heap grew from 25 to about 43 MiB, half of that in Pebble's caches and memtables. Its goroutines stayed at 140. The growth had slowed, but not ended.
