# The cost between an accepted request and the assembler

## Problem

A review put this part at 430 ns a span, against a floor near 120. Captured spans took 93 bytes between nodes, against a target of 75.
A follower that was slow, but not slow enough for a hedge, delayed its writer's every commit.

`perf` on three nodes with TLS, on a busy machine with ext4 without a journal, in ns a span:

| Stage | 100,000 spans/s a node, agents, 1 s epochs | 333,000, direct, 250 ms epochs |
|---|---|---|
| Sending and receiving between nodes; AES-GCM in that | 262 | 181; 60 |
| Log writes and syncs | 139 | 50 |
| Creating and releasing files, and index writes | 49 | 53 |
| Copying into the block, committing, and definitions | 94 | 75 |
| Sorting, publishing and reading the index | 72 | 57 |
| Scrubs of logs and checkpoints | 62 | 24 |
| Dispatching calls, and stack growth | 72 | 31 |
| Raft and Pebble | 201 | 107 |
| The scheduler and its monitor thread, for the whole node | 192 | 94 |

No item dominates, and much is fixed: a node makes about 100 peer calls a second, half of them for Raft, and each finds cold caches.
A window of 5 s has four times the epochs of the default, so it overstates the cost of files and definitions.

## Method

Verified clusters ran side by side on a dedicated 32-core machine, three times, with one core a node, 300 agents, a 10 s window and 15 s buckets.
They shared one disk. At 1,000,000 spans/s each that disk was saturated, most of all in the third run, where the p50 was a second for every build.

| Load | Build | ns a span | In the kernel | Bytes between nodes | p99, ms |
|---|---|---|---|---|---|
| Generated, 1,000,000 spans/s | Before | 1,143, 1,272, 1,647 | 210, 248, 450 | 90, 92, 98 | 234, 141, 1,753 |
| | Reused files, and leaving slow followers | 1,147, 1,230, 1,731 | 199, 228, 477 | 92, 92, 102 | 250, 149, 2,621 |
| | All four changes | 1,190, 1,251, 1,786 | 209, 236, 482 | 89, 87, 96 | 235, 186, 2,507 |
| Captured, 300,000 | Before | 2,013, 2,067, 2,138 | 423, 413, 436 | 85, 85, 86 | 61, 61, 61 |
| | All four | 1,987, 2,081, 2,134 | 389, 416, 390 | **81, 80, 80** | 61, 61, 61 |
| Generated, 450,000, no TLS; one node is stopped for 40 of every 120 ms | Before | 1,301, 1,392, 1,419 | 314, 337, 329 | 96, 96, 96 | 88, 87, 90 |
| | All four | 1,325, 1,384, 1,435 | 280, 305, 289 | **91, 91, 91** | **76, 75, 76** |

**Together the changes leave CPU time as it was.** Packing spends what reused files save.

## Kept

**Reused files.** A released file is renamed, and a later epoch of about its size overwrites it. Alone, in one simultaneous pair on the busy machine, the
stages of files fell from 188 to 148 ns at 100,000 spans/s a node. I expected a third of the cost. But without a journal, ext4 writes the inode for its
modification time at every `fdatasync`, and the virtual disk needs a flush. A journalling file system was not measured.

- Checksums are bound to the stream, epoch and offset, which rejects earlier blocks. But earlier *payloads* are a client's bytes, and a client can guess all three. So
  blocks have a random salt. `TestCrashNeverExposesTheEarlierContentOfAReusedLog` forges such blocks, and fails without it. A zero page after each block would
  cost 4 KiB a commit, and a torn write could lose it.
- Files are not truncated, which would free blocks again. One is reused only if it is at most an eighth above the stream's previous log.
- Keeping as many spare files as the last pass had created failed: with short report intervals, a pass often sees no creation. They now expire by age.

**Packed summaries.** The format of a section suits random access, and repeats trace IDs, templates and request numbers.

| Bytes a span | Generated | Captured | Pack and unpack, ns, on the busy machine |
|---|---|---|---|
| As sorted | 31.9 | 34.3 | |
| **Packed** | **24.2** | **25.9** | 33 to 50 |
| S2, on a similar sample | 29.2 | 29.8 | Not timed |
| A reference for a repeated span ID too (calculated) | 0.6 less | 0.9 less | Not built |

Two thirds of the summaries cross the network in a cluster of three, and with relays they cross twice. A node's reads from itself are not packed. Alone, packing cost
21 to 55 ns a span in the table above. A byte between zones costs far more than that. Copies of a fixed 128 bytes, to avoid mispredicted branches, gained under 10% and were removed.

**Leaving a slow follower.** With a node stopped for a third of the time, its writer had 82, 83 and 87 of about 245 commits above 16 ms. Now it has 2, 11 and 3. One slow
response is enough, since an average would delay over 1% of the commits whenever the follower is tried again. The measured build took 15 ms as slow. On the
saturated disk it sent more bytes, probably by changing streams and repeating definitions, so the limit now grows with the writer's own syncs. That was not measured again.

**Copying outside the queue's lock.** Four goroutines on the busy machine add a 512-span request every 1.7 µs instead of every 5.1 µs. A whole node with many cores was not measured.

## Rejected

| Option | Result |
|---|---|
| [Own AES-GCM records under keys that TLS exports](experiments/peer-records.patch), encrypted from the block and decrypted into it | 2.1 GB over loopback took 2.09, 2.52 and 2.42 CPU-seconds with TLS, and 1.91, 2.05 and 2.05 with records of 256 KiB. That is about 13 ns a span, too little for a protocol of our own. The cipher is most of the cost, and Go's does not use VAES. |
| Partitioning summaries as they are written (not built) | Sharing templates would then need a table for each partition, and about two cache misses a run. Sorting gathers with prefetches into one table. |
| One `pwritev2` with `RWF_DSYNC` (not built) | [disk-writes.md](disk-writes.md) found no gain from `O_DSYNC`. |
| Reusing the goroutines of handlers (not built) | At most 4 ms of CPU time a second, or 10 ns a span at 400,000 spans/s |

## What remains

AES-GCM with VAES would save an estimated 40 ns. The checkpoint scrub takes 3.5 ms of CPU time a second, and buffered checkpoint writes 20 ns a span.
A Raft heartbeat takes two calls, where its response could be that of the first.
