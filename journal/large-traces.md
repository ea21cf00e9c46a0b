# Traces larger than memory

## Problem

Nothing acknowledged may stop a node, and a client with a constant trace ID sends gigabytes into one window. A trace was
held whole to fetch, merge, describe, store, read and export it. With a 375 MiB trace and a budget of 96 MiB
(`TestTraceLargerThanMemory`), the storing node had reached 1,290 MiB when the test ended it. Each later leader would
repeat that.

A limit on a trace's size was no option: a receiver cannot know what other nodes have accepted, and P4 forbids cutting.

## Design

| Step | Chosen | Rejected |
|---|---|---|
| Fetch | The reader gives each holder a share of its byte limit. A large trace is fetched in chunks of requests, each sized by the previous one. | A fixed limit for each holder, as before: 64 holders could return 64 MiB each. |
| Exact copies | The first chunk hashes only spans whose ID repeats. From the second on, every span has a 128-bit digest in a set: 31 bytes a span at 300,000 spans. | Always hashing, which made small traces 50% slower ([otlp-scanner.md](otlp-scanner.md)) |
| Link targets | They precede the spans in a pack, so they now come from the assembler's window. | A new pack layout |
| Shape | Beyond 16 MiB of descriptions, keep the roots and the spans that start first. Only 16 KiB is stored anyway. | 40 bytes for every span, and a second fetch for the labels |
| Scheduling | A queue and a worker for large claims, outside `CompleteCursor` | In the batch: after 20 s the stall detector moves the shard, and after 55 s the cluster refuses. In the queue of incomplete shapes: it would delay those. |
| Reading | A streaming parser divides the stored `TracesData`, so the stored format is unchanged. | Stored chunk boundaries, which existing data lacks |
| Jaeger | Two passes, for spans and for processes | Keeping the processes, which can be as large as the trace |
| Export | A failed request is retried in place | Starting the trace again, which never ends with a throttling backend |
| Assembly | A cohort of over 262,144 spans and runs reserves 104 bytes for each, so that refusal begins while closing still fits | Fingerprinting on disk: an external sort and a tree contraction, for a trace that is a client's bug |

The rejected options were not built.

## Results

Three nodes and the client shared three cores of a busy AMD EPYC machine, with data on tmpfs. One run each. In the first
and third rows, the storing node was killed once it had fetched 1 MiB.

| Input | Budget | Highest peak RSS | Sealed after the window closed |
|---|---|---|---|
| One trace of 375 MiB, read through five routes and exported | 96 MiB | 120 MiB | 5 s |
| A group of 40 traces of 9 MiB | 96 MiB | 117 MiB | not timed |
| One trace of 23 million spans | 5,722 MiB | 3,376 MiB, on its assembler | 85 s |

In the third run, 30 million spans were offered, and the cluster refused from 23 million until the window had closed, and
again for 8 s during the replay. The trace was read whole through three routes in 14 to 20 s each. The run's time
limit ended it during the Jaeger route.

Small traces: `BenchmarkMergeFragments` took 2,702, 2,650 and 2,889 ns a span before, and 2,697, 2,580 and 2,715 after.

## Mistakes

- A record counted as activated if its task was at or before the last one that the link worker took from its queue. Large
  claims come from two queues, out of order, so for them the task's row is looked up.
- The first reader allocated every part anew and ran at 65 MB/s, with 29% of its CPU in the collector. Reusing two
  buffers gave 150 to 220 MB/s.
