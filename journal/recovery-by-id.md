# Recovery by ID, and the positions of late spans

**Problem.** A trace ID from a log line nearly always got "not stored", although its spans were in two logs for the lookback.
The lookup of windows and the fetch of fragments existed for links, but only for closed windows, and nothing knew where late spans were.

## Late spans

| Option | Cost | Result |
|---|---|---|
| Read the epoch indexes of the period again | Every stream's index, for up to five minutes, for each read | Not built |
| A fifth log in the checkpoint | A new pack version, because a segment has an array of four logs | Not built |
| A record with a position in log 3 for each late run | A flood with one trace ID held 534 kB for 20,000 spans, where a test allows 20 kB | Failed |
| The same for each request and trace | About 27 bytes, until the checkpoint is released | Chosen |

The payload still begins with the window's age, which is all that a restore reads, so segments of both formats restore alike.
The format changes at the start of a checkpoint interval. A lookup scans the partition's log 3 from the window's close to the last arrival, in pages.

## How current an answer is

An explanation waits until assembly has passed the time of the request, which takes 2 to 3 s. A read cannot, with a target of 200 ms.
It accepts an open window, or the absence of one, from an owner that is at most 5 s behind, and names the time up to which it has spans.

## Large traces

A missing span must be an error before the response starts, so every position is fetched and merged first. Holding the result would limit
a trace to the read budget. The first version therefore discarded a trace above 16 MiB, and fetched it again while it wrote the response.
That took twice as long as reading the stored trace, which was the worst gap. The trace now stays in memory if the node can spare that.

| 100,000 spans, no load; medians of seven reads in three alternating runs | ms |
|---|---|
| Always fetched twice | 710, 690, 820 |
| Kept in spare memory | 520, 510, 580 |

With a memory budget of 600 MB, 14 of 20 concurrent reads of that trace succeeded, six got 503, and no node exceeded 101 MB.

A holder delays a call for 32 or more requests by a twentieth of the report interval, to share its reads among the shards. A client's fetch omits
that delay. This was in the first version, so its gain was not measured.

## Under load

`experiments/recovery/time_reads.py` ran beside `flowdedup gen --rate 200000 --late 0.01`. Three nodes, the generator and the reader shared four cores and tmpfs,
on a machine whose load average was 50 to 170. Other processes used those cores too, so the tails are upper bounds, and a p99 of under 100 reads is their maximum.
The first run has the first version, which differs only in how it buffers chunks. Builds and tests ran during the second and third.

| Spans | Read | Reads | p50 in ms | p99 in ms |
|---|---|---|---|---|
| 10 | open | 480, 504, 244, 331 | 9, 9, 16, 13 | 75, 81, 185, 105 |
| 10 | recoverable | 392, 178, 470, 568 | 12, 17, 10, 9 | 105, **431**, 94, 39 |
| 5 | late | 1,281, 509, 2,112, 1,261 | 4, 5, 2, 4 | 25, 120, 16, 25 |
| 1,000 | open | 177, 170, 8, 181 | 18, 18, 498, 16 | 139, 141, **1,290**, 121 |
| 1,000 | recoverable | 254, 79, 260, 319 | 16, 35, 17, 13 | 112, **572**, 64, 75 |
| 1,000 | stored | 68, 12, 26, 37 | 14, 24, 14, 11 | 87, **250**, 26, 27 |
| 10,000 | recoverable | 78, 34, 41, 66 | 55, 82, 80, 58 | 189, **862**, **672**, **259** |
| 10,000 | stored | 14, 10, 17, 24 | 34, 85, 53, 39 | **204**, **373**, **571**, 151 |
| 100,000 | recoverable | 5, 5, 2, 4 | 775, 578, 2,699, 494 |  |
| 100,000 | stored | 6, 6, 4, 9 | 361, 452, 676, 386 |  |

Stored traces were slow in the same periods as recovered ones. The target needs a run on a quiet machine. A trace of 100,000 spans misses it in any case.
Fetching, merging and rendering are sequential, and overlapping them is the next step. After a node was paused, the first read took 4 s, and none failed.
