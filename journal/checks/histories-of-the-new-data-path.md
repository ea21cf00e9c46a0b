# Recorded histories after the rewrite of the data path

The runs had three to eleven nodes and two to six agents, as processes on four shared and saturated cores, with `--window 2s --bucket 5s --lookback 10s`
and their data in memory. Two recorders outside the repository sent directly and through agents, over gRPC and HTTP:

- That of [the earlier histories](histories.md), which derives windows, late spans, counts and groups from every attempt.
- One for unusual spans: 74,221 captured spans, values of up to 64 KiB, 300 attributes, 3,000 services, events, shuffled, repeated and unknown fields,
  overlong varints, shared span IDs, traces of up to 5,000 spans, links and retries. It compares records, recovered traces and the export with what it sent,
  computes flows and their counts itself, and searches for 150 stored traces. It detected a planted extra span, count and lost trace.

Every read returns a [normal form](../../docs/formats/labels.md#normal-form), so a span is compared by its canonical bytes. In the runs marked *raw*, the export was built to skip that step, and
each span had to have the bytes that were sent, or be canonical.

| Promise | Commit, spans, faults | Result |
|---|---|---|
| P1 to P5 and exact counts, with the deadline | d66f5998, 401,000; 8655feb6, 338,000. One node or agent at a time is killed, paused, cut off, emptied or rolled back. | Holds. Sealed within 22 s. |
| The same for a zone | 7c5b54ec, 320,000 | Holds. Sealed within 27 s. |
| No wrong answer under several failures | d66f5998, 330,000; a06f603e, 253,000. Four faults at once. | Holds |
| Reused log files | 7c5b54ec, 288,000 and 180,000 unusual; a06f603e, 127,000 unusual, raw. Kills of one and of all nodes, and old disks. | Holds |
| Unusual spans are unchanged and counted exactly | 7c5b54ec, 112,000; 65884eb5, 161,000, raw; 8655feb6, 71,000, raw. Two faults at once. | Holds. 46,756 spans that were not canonical came back byte for byte. |
| Growth and drains | 65884eb5, 178,000. Three nodes, nine joins and five drains, with kills and emptied disks. | Holds |
| Large groups and large traces | 7c5b54ec, 177,000, groups of up to 2,500; 65884eb5, 594,000, traces of 270,000 spans. Node faults. | Holds |
| `gen --verify --faults` through agents | 7c5b54ec, 5,000 spans/s; 65884eb5, the target profile at 50,000 spans/s on a real disk, with a kill of all nodes | No violation. In the second run, records were stored within 41 s, but one bucket was sealed after 134 s. |
| A rolling upgrade from 43a59d3, its rollback, and the upgrade again | 7c5b54ec, 82,000 with SIGTERM; 129,000 and 90,000 unusual with SIGKILL, and a kill of all nodes just after version 6; 65884eb5, 76,000 unusual, raw; 8655feb6, 112,000 with SIGKILL | Holds, with the definitions of version 5 for `new` and for a link to a reappearing ID until the version changes |
| Directories of 43a59d3 open whole, and `search` finds their traces | 7c5b54ec, 30,000 unusual. All nodes are killed under load. | Holds |

In the raw upgrade, 14 spans with overlong varints had some lengths in minimal form, and all their values. The likely cause is that a slot of kind 8, which 43a59d3 writes, is now rebuilt with
a minimal length. No read of the product can show that.

## Changed tests

Every change of an existing test from 13e0c299 to 8655feb6 was read, except those of benchmarks. These had become less strict, and were restored:

| Test | What it had lost |
|---|---|
| The simulation's durability check | The earlier content of a reused file counted as a copy. Now only the blocks that verify for the log's name do, unless the file is damaged. |
| `TestCraftedValuesThatAMatcherNeverReturnsAreDeclined` | That a declined frame can be rebuilt |
| `TestDictionaryStaysWithinItsMemoryBudget` | The comparison of the request that fills the dictionary |
| `TestVaryingAndDamagedRequestsSurviveEncoding` | Four seeds of the current format |
| `TestBatchPollsAgainAfterALargeRead` | A real read, which `TestLargeReadOfAnEventConnIsABacklog` now makes |
| `TestZoneThatLacksANodeKeepsOnlyTheAgentsThatItCanServe` | Its limit of 240 s. Two agents may remain then, because the model is random, and none after 480 s. |

The others are as strict, or follow a documented change: an agent's return to its zone after 30 s, the spool's schedule, the thresholds of templates, digests of 48 bits,
identity changes before one boundary, and the labels of a truncated subset. The race detector runs only ten seeds of assembly's model tests.

`emptied_shard_stalls_without_remedy` now requires the mark only if a record is missing. That is right: of four runs, three lost 5 to 11 of 100 records and were marked, and one kept all and was not.

## Not checked

TLS; OTLP/JSON; masking; the spool; power loss; clock faults; slow disks, and so the leaving of a slow follower; relays; deltas above 4 MiB, which members pass on; the archive; keep rules; the default `window`,
`bucket` and `lookback`; directories of 6669f42 and 9eec188 on real processes.
