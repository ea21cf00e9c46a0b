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

## A third pass: instructions

I had blamed cache misses for the cost of encoding. A profile by function showed about twenty calls for each span, none above
a fifth of it, and three walks over each scope. The figures are ns a span in one process, with the request in the cache. Both builds
ran at once, and a cell has the fastest of 25 passes in **one run**.

| Change | Machine | Generated, `plain` order | Generated, Collector | Captures |
|---|---|---|---|---|
| One loop for hinted spans. One kernel call also locates and copies the slots, and the columns are written through fixed arrays. | Busy Intel | 461, 306 | 445, 320 | 743, 498 |
| Also hints that point to their templates, and a prefetch without Go's nil check, which loaded the template and so waited for it | Busy Intel | 407, 249 | 392, 260 | 578, 392 |
| Both | Zen 3 | 222, 172 | 201, 161 | 384, 216 |

The first row includes finding a span's kind after its times. Only the generator's `plain` order needs that: 23% of its spans
had tried another template first.

| Later change | Gain by itself, in the profiles of two simultaneous clusters |
|---|---|
| Hints are read ahead across resources and scopes, and a resource's entry is prefetched | With a few spans in each resource (`--hosts 3`): 603 to 519 ns |
| A Raft work queue grows its stack while it is empty | Stack growth: 57 to 47 ns |
| An early liveness probe shares the write of a response | Its write was 125 of 3,800 ns with 32-span requests. Not measured again by itself. |
| Not kept, and measured in one process: MinLZ's fastest level for the literals; a prefetch distance of 4 | 1 byte a span less; no gain in time from either |

Eight verified clusters then ran at once on a dedicated AMD EPYC machine, with four cores each, tmpfs, a 5 s window and lookback,
20 s buckets and 13,333 flows. The builds alternated three times. The first round had 367 and 70 s of steal time, so the ratios
leave it out. The figures include [the gzip lanes](gzip-decoder.md#six-lanes-in-one-block) and all other changes up to `b32fab9`.

| Thousand spans per CPU-second, at 400,000 spans/s | `6669f42` | `b32fab9` | Ratios | Peer bytes a span |
|---|---|---|---|---|
| 32 spans a request, at 300,000 | 128, 262, 256 | 224, 290, 277 | 1.11, 1.08 | 266 to **122** |
| zstd | 201, 459, 444 | 424, 514, 507 | 1.12, 1.14 | 161 to **111** |
| snappy | 204, 490, 477 | 466, 555, 566 | 1.13, 1.19 | 210 to **111** |
| Uncompressed: Collector | 122, 279, 271 | 496, 616, 600 | 2.21, 2.21 | 332 to **111** |
| Go | 222, 495, 484 | 507, 606, 597 | 1.22, 1.23 | 228 to **111** |
| Java | 217, 495, 487 | 505, 608, 616 | 1.23, 1.26 | 228 to **111** |
| Python | 221, 505, 485 | 501, 612, 607 | 1.21, 1.25 | 227 to **111** |
| JavaScript | 210, 457, 459 | 504, 619, 603 | 1.35, 1.31 | 236 to **111** |

The slowest encoder has 97% of the fastest's throughput. **Uncompressed requests in ascending field order miss 1.35 times.**
The peer bytes miss 110 in this load, which stores ten times the default's records a second. The reference load had 93 to 99.

### What remains

One profile of 800,000 uncompressed spans/s on Zen 3, after the first table's changes, in ns a span. The floors are estimates.

| Step | Floor | Before | After | Cause of the gap |
|---|---|---|---|---|
| Receive and respond | 110 | 180 | 170 | A second copy, and HTTP/2 headers on cold memory |
| Scan and encode | 100 | 305 | 210 | An estimated 850 instructions, and eleven cache lines of template |
| Service limits and the append queue | 15 | 60 | 45 | |
| Definitions | 5 | 15 | 10 | 50 at 100,000 spans/s a node |
| Indexes, assembly and reports | 170 | 265 | 255 | |
| Scheduler, monitor thread, collector and stacks | 0 | 85 | 90 | |
| The rest: peer calls, Raft, storing and checkpoints | 130 | 415 | 330 | Many small calls, each on cold memory |
| Total without the writes of the logs, which were to the disk before and to tmpfs after | 530 | 1,325 | 1,110 | |

No function of ours has over 4% of the time. I estimated about 1% each for these, and did not build them: reading frames
directly into the payload, reusing goroutines, inlining XXH3, a 256-bit CRC, and compressing each definition only once.

## Not built

- **Templates of templates.** The generated templates differ only in a name and two or three short values. One template with slots
  and a dictionary of their combinations would need a sixth of the cache and of the definitions, for about 40 ns more of matching.
  After the third pass, I estimate that it would save no more than it costs.
- **A template for each span size.** The captures have 200 bytes a span in slots, mostly a few user agents, URLs and stack traces.
  More templates would make those constant, and multiply the dictionary of a real fleet.
- **Slots within events.** An event that varies is one slot, with its time.
