# Masking in the nodes, and erasure

## Masking

The full pass of the masker takes about 600 ns a span, a third of a node's time. The limit was 10%.

| Option | Result |
|---|---|
| `MaskRequest` on every request | About 600 ns a span (journal/frames.md) |
| Decode the record that is about to be logged, and check it | One hook for OTLP and frames, but it decodes and decompresses everything again. Not built. |
| Check the record that the scan or the frame's decoder still has in memory | Chosen. It is the agent's checker, with its results for a dictionary's entries shared among the workers instead of behind a mutex. |
| Trust a flag in the frame | It would save the check for agents, but the cluster's exempt keys would then not be the only ones. |

Only a request with a card number is masked and scanned again. With the setting off, the cost is two calls a request.

### Cost

`experiments/masking/compare.py` runs two clusters of three nodes side by side under the same load, and compares their CPU time for each span. Both had three cores of a busy machine,
so the figures are provisional. The load had 2,000 flows and 10-minute buckets, so storing hardly dilutes the share.

| Load | ns a span without masking | More with masking, three runs |
|---|---|---|
| `finchline`, 200,000 spans/s | 1,525 to 1,665 | 9.3%, 7.3%, 7.4% |
| `target`, 100,000 spans/s | 3,482 to 3,557 | 7.4%, 6.2% (two runs) |
| A capture, 100,000 spans/s | 2,459 to 2,490 | 8.3%, 7.0% (two runs) |
| `finchline` through an agent, 150,000 spans/s | 1,255 to 1,330 | 7.2%, **10.4%**, 9.2% |
| A capture through an agent, 100,000 spans/s | 1,605 to 1,718 | **11.8%**, 9.4%, **11.6%** |

Direct clients meet the limit. Frames miss it by up to two points, because the check costs the same 100 to 200 ns and the node's other work is less. Their spans are masked already, unless the agent's options differ.

The first run of `finchline` had 10.9%. These changes were then compared by the masker's share of three simultaneous profiles:

| Change | Share | Result |
|---|---|---|
| None | 8.7%, 8.7%, 6.7% | |
| Search only the fields with variable digits, instead of the rebuilt span, when the digit filter passes a span (4% of them) | 8.7% | Dropped. The copy of the fields is another cache miss. |
| Load the results for all entries of a request in one loop, keep the digit filter in one cache line, and end it at the last digit | 5.5%, 6.9% | Chosen. The misses overlap. |
| Both | 5.8%, 6.5%, 5.1% | Not distinguishable from the last row |

## Erasure

### Problem

Span content is in the logs, in reused log files, in packs whose blocks mix traces and share templates and resources, in the copies of blocks that repair and crashes leave in
row files, and in the archive. Pinned late spans were in Pebble, whose files cannot be purged on request. Headers and lists are immutable and hold locations.

### Reads

An erasure is an entry in the metadata, with IDs or a filter of keyed hashes. A shard applies the erasures that it has not finished in `readStoredData`, and recovery applies all of them.
Resolving a filter to IDs at the start was rejected: repeats in the logs and the archive cannot be listed, and one service can have millions of stored traces.

### Rewriting

| Option | Result |
|---|---|
| Write the pack again with zeros, at the same offsets | It needs the pack's layout, and a count of the references to each shared template and resource. |
| Rewrite headers and lists | It changes immutable segments, which merges and leased snapshots read. |
| Copy the referenced traces through the read filter and the ordinary writer, and add a relocation table | Chosen. Entries and resources that only erased traces used are simply not copied. |
| Filter in the materializer too, to shorten the wait | A second place for each form of trace. Instead the rewriting waits until nothing can store such a trace any more. Only traces from the archive, which can come a day later, are filtered as they are stored. |

The wait has two steps. After the first, no log has the spans. A pack's time can be later than its traces, so the second waits until every pack that was written by then is frozen.

### Files

A rejected command, a replaced log entry and a repair all leave bytes that no leader knows of. So each replica marks the packs that its own state refers to, and rewrites each row file that
is larger than its live rows. It remembers that only in memory, which makes an old disk no special case, at the price of one scan of the headers after each restart while an erasure exists.
**A new kind of pack must be added to `VisitReferences`, or that purge deletes it.**

### What failed

- Late spans were first matched only by themselves. The first black-box test had the user's ID only on the root, as real traces do, and the late span kept its e-mail address. A relocation now records that its trace was erased.
- The indexer read through the filter, so the search index could lack the terms by which the erasure later looks for a trace. It now reads unerased.
- The first copy held a snapshot during its proposals, which on a full disk would have kept expiry from freeing the space that they waited for.
- The removal of a row file was not synced, and the file came back after a simulated power cut.

### Traces of expired groups

A pack outlives some of its traces, and no lookup finds those. So an erasure must notice every byte to which nothing refers. It missed three cases, and `erase status` said `complete`
with the value in three files (`internal/store/eraser/expiry_test.go`).

| Missed bytes | Fix |
|---|---|
| Those after a trace with references to shared resources, whose location gives only an upper bound of its end | The leader reads the references. Compact traces have none, so that reads most blocks only in packs of format 5. Replacing all such packs instead would have rewritten them at every erasure. |
| A replacement whose traces had all expired. The purge spared every replacement, because an unfinished one has no references either. | It first lists the finished ones from the relocations. |
| A trace that expired after the scan of the references and before the lookups | The lookups come first. A frozen pack only loses references. |

### Faults

`experiments/erasure/faults_test.go.txt` (copy it into `test/`) erases 24 customers on four nodes, beside a verified load with links, while nodes are killed, paused, wiped and rolled back.
No answer and no file had a planted value afterwards, and the verifier found no violation. The machine was busy.

`experiments/erasure/recovery_test.go.txt` has these cases on real processes. After each, the status became `complete`, and no answer and no file had a planted value.

| Case | Also checked |
|---|---|
| The export's backend is down until the erasure is complete | It then gets all 60 traces, without the erased values. Reading that code found [a crash](bugs/export-during-erasure.md). |
| A repeat is only in an S3 archive, and a later link stores it | The status names the archive. |
| Six nodes are killed directly after `erase`, and the three metadata replicas are declared lost or rolled back | `mask` and a keep rule [remain too](bugs/undone-erasure.md). |
| `restore` of a backup from during the erasure | It finishes by itself. |
| `restore` of a backup from before it | That cluster has the values and no erasure, until the command is repeated. |

A node that is down, an old disk and a repaired replica are in `TestErasedValuesLeaveEveryAnswerAndEveryFile`.

### A week of buckets

`experiments/erasure/week.py` erases 1,000 random traces beside a verified load of 20,000 spans/s. Three nodes and the generator had three cores of a busy machine, and tmpfs. Buckets and the window
lasted 1 s, and the lookback 2 s. The second run followed the first on the same store.

| Buckets | Records | Packs a node | Hidden after | Complete after | Packs replaced | CPU-seconds besides the load | A filter without a match | Latest sealing | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1,031 | 1.17 million | 1.0 GB | 0.4 s | 60 s | 1,201 | 66 | 27 s | 3.1 s | 0 |
| 1,261 | 1.61 million | 1.4 GB | 0.5 s | 62 s | 1,149 | 79 | 26 s | 2.9 s | 0 |

That is a week's number of buckets, but 3 to 4% of its 40 million records, which did not fit. If all of the time grew with the records, a week would take 26 to 34 minutes, plus the
12 that the default `window` and `lookback` impose. That figure is calculated, and ignores the speed of real disks.
