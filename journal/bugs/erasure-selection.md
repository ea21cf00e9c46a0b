# An erasure confused the windows of a trace ID, and a window with its late spans

**Found by** model testers, with six scripts on real processes and in recorded histories.

| Symptom | Cause |
|---|---|
| Another user's stored window lost its attributes for good. | The eraser added an erasure by ID for the pinned late spans of a selected window, and applied it to every pack. |
| Another user's pinned late spans were erased, and the selected ones spared. | Late spans were judged by any stored window of their ID, or by the earliest. |
| Erased late spans became readable again. | Each read compared their window with the filter, and a window that had been released counted as no match. |
| A stored trace whose late root matched stayed whole. | Nothing passed a match from a late span to its window. |
| A late span after the erasure kept its values. | Its arrival was compared with the erasure's time, instead of its window's start. |
| A stored trace was skipped, and readable again after `complete`. | A link had added an erased copy from the archive, and the search index was built from that one. |

## Fix

An erasure selects a window, identified by ID and start, together with all its late spans.

- A late record keeps the start of its window, from the checkpoint to the reader. Assembly now keeps that start exact for a day, where it used to clamp it.
- `recovery.selectWindow` compares the window and its late spans with the filters, wherever they still are. Reads and pins use it, and the eraser and the links into the archive use its parts.
- A window and its late spans are released at different times, and a shard sees only one of them. So package `erasuresearch` compares them while both exist, and adds the selected windows to the
  erasure in the metadata. Every reader of erasures then applies them, and the eraser waits for the search.
- The index and the comparison read the largest copy of a window, which is the one with content.

## Options

| Option | Result |
|---|---|
| Omit all late spans whose window is gone, after any filter | No search in the logs. But each erasure would take from every user the promised `window + lookback` of their late spans. It remains the fallback for a window that was gone before the search reached it. |
| Resolve the filter to all matching windows | It reads every span in the logs. Only windows with late spans need it, about 1%. |
| Hold back the cursor until the search has passed | Exact, but a slow search would fill the disks and cause refusals. |
| Rows in the shards instead of the metadata | No limit on the windows, but a new command, a cache in each shard, and nothing for the readers outside them. |
| One node reads all late spans | The first version. It does not grow with the cluster, which has 9,000 such windows a second at full size. |
| Search inside the command | An unreachable archive or a failed node would prevent the erasure, and a window's first late span can arrive minutes later. |

## What failed

- The first search took the starts in late records for exact. The model test of assembly showed that every restore understated those of long traces.
- It reported a gap whenever its first range had been released, which happened without any fault at a window of 1 s. Late spans that were due to expire no longer count.
- Seed 81 of the model had a pinned late span that outlived its window, a linked member of an older group. It then counted as unselected. Reads now omit it.
- In seed 18, a restarted owner had forgotten that it had compared a window, and took its second late span for an unchecked one. It now looks for an earlier late span.

## Costs and limits

- Nothing changes without a pending erasure. For `2 * window + lookback` after one with a filter, the owners of the partitions fetch every window with late spans that opened before it, eight at a time.
  Three nodes and the generator shared four cores of a busy machine, at 100,000 spans/s with 1,100 late spans/s, a window of 10 s and a lookback of 40 s. In one run, the search reached the erasure's time after 7 s.
  The nodes took 29.9 CPU-seconds in the 30 s after the command, and 14.2 in the 30 s before it. No request was refused. It is not measured at full size.
- One node checks the stored windows that have archived late spans, with several reads of the archive each. For a day of a large cluster, that can take much longer than a minute, and the status says so.
- `erase --where` waits for the assembly of its own moment, and for 5 s at most.
- Recovering a window from before a filter also reads its late spans. A link into the archive does so only for a target that may have any.
- Open: a failover can delay the search beyond the release of a window, and reads then omit other users' late spans too. One of 127 seeds showed it. Holding back the cursor for a few seconds would close it,
  but admission and the detection of stalls follow the cursor, and that was not tried.
- The search needs format version 7. An erasure from before keeps its meaning, and `erase status` says what it lacks.
- A stored window that opened over an hour before the archive's start is not checked for archived late spans.
- After a takeover without any checkpoint, assembly does not know the start of a trace that has been sending for longer than the replay. Its further late spans then escape an erasure from before that replay.
  Marking them all as unknown would instead have detached the late spans of every older window from it.

## Tests

`TestErasureSeeds` is the model: reused IDs, late spans, pins, links, the archive, restarts and expiry in random order. Its first ten seeds all fail on the release. `TestErasureRewritesOnlyTheSelectedWindowOfAnIDAndItsLateSpans`,
`TestErasureWaitsForTheWindowsThatItSelectsByLateSpans`, `TestCopyWithoutContentDoesNotHideAnotherFromTheIndex`, `TestSearchOfAnErasureOnlyAdvancesAndStaysWithinItsLimit`,
`TestErasureCoversAWindowAndItsLateSpansWhicheverMatches` and `TestPendingErasureOfThePreviousReleaseIsFinishedByAnUpgrade` have the single cases.
