# The template log

## Problem

Finchline's peak took 22 cores, but 151 TB of SSD writes and 94 TB of peer traffic a day. A span's IDs were on each disk
twice, in the request and in the index, and what spans repeat was compressed only within one request. The headline figure also
held only for the generator's field order: the Collector's pdata writes every message last to first.

## Roofline

| Bytes a span, `finchline` profile | Floor | Built |
|---|---|---|
| Random hexadecimal digits in attributes | 34 | 34 |
| Trace, span and parent IDs | 13.6 | 13.6, and 3 of references |
| Times | 6.5 | 6.5, and 1 of sizes |
| Which template | 1.5 | 3 with the packed size |
| Definitions, at 256,000 spans an epoch; resources and scopes | 0 | 3 |
| One copy | 56 | 64 |

Peers carry one copy, and the summaries (35 bytes) for the assemblers on other nodes. So 110 peer bytes and 170 disk bytes
leave no room for a replicated or even a written index, or for gzip as received (97 bytes).

In CPU time, a 376-byte span is 12 vector comparisons, and its summary and columns about 100 ns. Inflating gzip takes 350 to
540 ns, which no format of the log changes.

## Field order alone

`BenchmarkScan`, fastest pass, ns a span, on a busy AMD EPYC (Zen 5):

| Order | Generated, before | After | Captures, before | After |
|---|---|---|---|---|
| Go | 283 | 236 | 208 | 204 |
| Collector | 905 | 197 | 1,001 | 214 |
| JavaScript | 204 | 170 | 439 | 226 |

Equal runs differ by a third there. Each fast path got its mirror image, and explicit zero counts are skipped.

## Design

| Question | Choice | Why not the alternative |
|---|---|---|
| What a template knows of protobuf | Only where its variable parts are. One kernel compares the rest under a mask. | A model of the fields needs a case for each exporter's order. |
| Lifetime of definitions | The dictionary lives in memory, and each epoch's log defines what it uses. | Definitions for a range of epochs save 2 bytes, but a hedge, a seal, a repair and a release would each depend on other files. |
| Variable-length values | The value of an attribute is a slot, and one S2 block compresses a request's slots. | A dictionary of values fills with IDs that occur twice. |
| Unique names | A shape gets an entry on its second occurrence. Until then a span uses the template of its attribute keys, whose name is a slot. | A template for each name lets one service replace the dictionary. |
| Several cores | Entries are immutable, and hints are read without a lock. | A dictionary for each core multiplies the definitions. |
| The index | Only its locations and service names are stored. Runs are served from memory, and derived for a later reader. | See the roofline. |

## Measurements

In one process, fastest of eight passes over 256,000 Collector-encoded spans, Zen 5:

| | Generated | Captures |
|---|---|---|
| Templates in use | 5,609 | 387 |
| Bytes a span, with definitions | 64 | 57 |
| Scan alone, ns a span | 155 | 196 |
| Scan and encoding | 192 | 287 |
| Deriving the summaries | 89 | 75 |
| Finding a trace in a record | 17 | 20 |

Three clusters ran side by side on a dedicated Zen 3 machine, verified, at 500,000 spans/s of Collector-encoded gzip over TLS,
with a 5 s window and lookback, 20 s buckets and 4,000 flows. *As received* is this design, except that it logs compressed
requests unchanged ([patch](experiments/log-compressed-requests.patch)). The figures include all other changes since `6669f42`.

| | `6669f42` | As received | Templates |
|---|---|---|---|
| Generated: thousand spans per CPU-second, two runs | 236, 276 | 336, 395 | 346, 406 |
| Peer bytes; disk bytes a span | 160; 283 | 133; 222 | 100; 157 |
| Captures: thousand spans per CPU-second, one run | 240 | 354 | 355 |
| Peer bytes; disk bytes a span | 139; 235 | 111; 168 | 95; 137 |

Templates cost no more CPU time than logging gzip as received, and write 18 to 29% less. So every request is encoded.
**The gain is 1.47 times, against a target of 2.** Most of it is the field order. In a profile of that load on the shared machine,
inflating was 18% of the time, encoding 14%, and assembly, storing, peer traffic and receiving 9 to 11% each.

**Other clients got slower.** These are single runs of eight clusters at once on tmpfs, with 13,333 flows:

| Thousand spans per CPU-second; peer bytes | `6669f42` | Templates |
|---|---|---|
| 32 spans a request, 300,000 spans/s | 237; 268 | 205; 122 |
| JSON, 150,000 spans/s | 165; 245 | 153; 134 |
| zstd, 400,000 spans/s | 415; 161 | 390; 111 |
| snappy, 400,000 spans/s | 435; 210 | 415; 111 |

Profiles of the snappy pair on the shared machine differ by 465 ns a span: encoding 205, definitions 60, extraction 40, the meter of
service limits 85, checkpoints 85, the collector and stack growth 100, and 100 less elsewhere. Encoding costs 1.25 times the scan
in one process, but 1.8 times in a node, where the generated load's 4.6 MB of templates leave the cache between batches.
Definitions are a fixed cost of each epoch, so they weigh more at these rates of 50,000 to 130,000 spans/s a node.

## What each later change gained

| Change | Gain by itself |
|---|---|
| Prefetching the hints, templates and constant bytes of 16 spans, and a word-wise search for the name | 266 to 239 ns in one process |
| Tagged hints in 4-way sets. Untagged pairs evicted each other, and 4% of the spans tried other names' templates first. | 207 to 192 ns |
| Slots for attributes of 128 bytes or more, so that they need no parse | Deriving the captures: 280 to 76 ns |
| Remembering shapes that exceed the limits of a template, which were rebuilt for each span | 23% of the captures' encoding |
| Huge pages. The trial moved the templates' fields too; the product moves only their constant bytes. | 398 to 355 ns in a node |
| Spreading the prefetches over the spans | Within the noise |

## A second pass over whole nodes

The method: clusters of three nodes side by side on the shared Zen 5 machine, on tmpfs, with a 5 s window and lookback, 20 s
buckets and 13,333 flows, measured for 20 s. Each figure is **one run**, and totals vary by about 2% between clusters that run at
once. So a change's gain is the time of its own functions in the nodes' profiles, which have 16 to 19 CPU-seconds in all.

| Change | Load | CPU-seconds before, after |
|---|---|---|
| The templates' fields in huge pages | snappy; small requests | Scan and encoding: 2.45, 2.12; 1.99, 1.73 |
| The meter's label table in huge pages | The same | Meter: 0.61, 0.30; 0.31, 0.39. Only large requests gain. |
| A prefetch includes the last cache line of an unaligned range, and a template's slots are prefetched | Small requests | Scan and encoding: 1.73, 1.80. **No measured gain**; kept because the range was wrong. |
| An extraction worker keeps its log open, and the table of definitions grows once for each record | Small requests | Extraction: 0.72, 0.47. Reading the directory: 0.08, 0.03 |
| Framed snappy is decoded without the library reader's two copies | snappy | Decompression: 1.49 to 1.61 in earlier runs, 1.31 |
| JSON keys by hash, and 19-digit times by words | JSON | Keys and numbers: 9.0% of the time, 5.8%. The whole transcoder stayed at a third, so the gain is uncertain. |

| Thousand spans per CPU-second | `6669f42` | Now | Ratio | Ratio before this pass |
|---|---|---|---|---|
| 32 spans a request, 200,000 spans/s | 260 | 247 | **0.95** | 0.91 |
| JSON, 150,000 spans/s | 202 | 210 | 1.04 | 0.93 (the table above) |
| zstd, 400,000 spans/s, while simulations ran | 409 | 394 | **0.96** | 0.94 (the table above) |
| snappy, 400,000 spans/s | 481 | 489 | 1.02 | 0.98 |
| One unique name for 20 other spans, 200,000 spans/s | 205 | 256 | 1.25 | |
| Uncompressed, as row A but at 400,000 spans/s | 522 | 542 | **1.04** | |
| gzip, as row C but at 400,000 spans/s | 422 | 426 | **1.01** | |

**Small requests and zstd are still slower, and rows A and C are far from 1.35 times.** The profile is flat. With zstd, the new
build saves 1.3 s of system calls and 0.6 s of extraction. It adds 0.6 s of encoding, 0.5 s for the meter, 0.4 s each for
definitions, assembly and checkpoints, and 0.2 s of garbage collection. Small requests mostly wait for the cold memory of 2,000
connections. On tmpfs the saved disk writes cost only a copy; a real disk was not measured.

| Not kept | Result |
|---|---|
| The whole Go heap in huge pages ([patch](experiments/huge-page-heap.patch)) | 435,000 to 463,000 spans per CPU-second with snappy, for 8% more resident memory. Collapsing pages refills memory that the runtime has released and no longer counts, so the budget would not hold. About half of the gain was in the scan and the meter, whose tables now have huge pages. |
| A prefetch distance of 4 spans instead of 2 | Scan and encoding: 2.12, 2.26 |

Stack growth is 1 to 2.5% of the time, in many kinds of goroutine, and was left alone.

**Memory.** The dictionary and the cache of definitions could take 32 MiB each under any budget. Each now also stops at 1/32 of
the budget, and such a smaller dictionary uses no huge pages. The encoder's buffers for a request above 512 KiB are charged to
the budget of requests, and a request for which that has no room is logged as received.

## Not built

- **Templates of templates.** The generated templates differ only in a name and two or three short values. One template with slots
  and a dictionary of their combinations would need a sixth of the cache and of the definitions, for about 40 ns more of matching.
  That is the next thing to try for the clients that got slower.
- **A template for each span size.** The captures have 200 bytes a span in slots, mostly a few user agents, URLs and stack traces.
  More templates would make those constant, and multiply the dictionary of a real fleet.
- **Slots within events.** An event that varies is one slot, with its time.
