# The cost from the append to the decision

## Problem

Logs, summaries, assembly and peer calls cost about 700 ns a span through agents, against floors of about 220 ([whole-node.md](whole-node.md)).
The target was 350. **It is missed:** the changes below save about a tenth of a node's CPU time with a 5 s window, and less with the default one.

## Events

One node of three, a second, with TLS. The loaded node had 150,000 spans/s through agents and a 5 s window. Other rates and small requests were not counted.

| Event | Loaded, before | Idle, with default settings |
|---|---|---|
| Peer calls | 265: Raft 155, reads of shards 45, appends 20, reads of runs 11, publications 8, proposals 8, heartbeats 4 | 19: Raft 13, reads of runs 3, publications 2 |
| `fdatasync`; `fsync` | 81; 20 | |
| `sendmsg`; `recvmsg`, with the clients' | 940; 1,430 | |
| Goroutines started | 700 | 40 |
| Context switches | 710 | 265 |
| Allocated | 38 MB, of which indexes, retained epochs and the activity table were 45% | 0.4 MB |

A peer call costs about 100 µs on both nodes together. Two thirds of that are system calls and wake-ups, so only fewer calls help much.

## Changes

Unless noted, figures are from one pair that ran at the same time on a **busy** machine.

| Change | Gain alone | Cost |
|---|---|---|
| Epochs of half a report interval, at most 1 s, instead of 250 ms below an interval of 4 s | 3,018 to 2,588 ns a span at 100,000 spans/s a node and a 5 s window. Unrelated stages differed by 5%. Captured spans: 80 to 77 bytes between nodes and 117 to 113 to disk, against earlier runs. | Decisions come about 2 s later, or 0.7 s with a 2 s window. Peak RSS grows by 11 to 19%, mostly for summaries that wait for a checkpoint. Default settings are unaffected. |
| Indexes and retained epochs use recycled buffers, in eight sizes for each power of two. Workspaces left `sync.Pool`, which lost them between steps. | A third of the allocated bytes; collections fell from 68 to 32 ns a span, with the next row. On 48 machines, filling those new pages had been 2% of the CPU time. | Free buffers stay for 30 to 60 s. |
| The activity table is a queue of entries with a compact index | An insertion: 250–320 to 85 ns with 3,750 periods a partition, 150–160 to 75–90 with 24,000, and 240 to 155–180 with 170,000 | 24 to 27 bytes a period instead of 22 to 29 |
| Handlers reuse goroutines, and a response needs no context or timer | Not timed alone; stack growth and dispatch were 85 ns a span at 100,000 spans/s | Four idle goroutines |
| The checkpoint scrub does not read a file again while it is unchanged and wholly in the page cache | Not timed alone; those passes took up to 3.5 ms a second | Needs Linux 6.5. A bit that flips in the page cache is found by its next reader. |
| An epoch's summaries may take a sixteenth of the memory budget, up to 896 MiB | By calculation, the fixed 256 MiB refused requests above 6 million spans/s with epochs of 1 s. | |

`8d25dc2b` against the first three changes and the last on a dedicated machine: `experiments/replay/slow_node.sh`, verified, 750,000 spans/s through agents on three cores.
The new build also had fewer Raft messages and cheaper indexing for the search, so not all of its gain is from these changes. The pairs are in the order of the
CPU time that the host withheld: under 2 s; 25 and 122 s. A third run of the old build lost 553 s and timed out, and its partner is the last figure.

| First node | Thousand spans per CPU-second | p99, ms | Peak RSS, MB |
|---|---|---|---|
| Undisturbed | 790 to 876; 647 to 717; 714 | 59 to 61; 62 to 68; 74 | 1,229 to 1,460; 1,262 to 1,464; 1,391 |
| Shares its core with a busy loop of half its weight | 813 to 880; 671 to 700; 683 | 61 to 63; 66 to 68; **220** | 1,217 to 1,362; 1,244 to 1,468; 1,438 |
| Stopped for 40 of every 120 ms | 813 to 915; 652 to 728; 692 | 85 to 80; 84 to 92; **102** | 1,209 to 1,394; 1,234 to 1,484; 1,473 |

## The activity table

The earlier table kept hashes in order at a load of 80 to 93%, in 256 subtables. An insertion moved about ten slots, each subtable was rebuilt after every seventh
of its size, and a probe read five cache lines of a page of its own.

Periods nearly always end in the order in which they start. So they are now appended to a queue of blocks, and released from its head. The index has 12 tags and entry
numbers in a cache line, the newest first. A number below the head is an empty slot, so a release never touches the index, and a steady load never rebuilds it.
The few entries that outlive their block are appended again. The earlier periods of an ID are in a map, so a link target with thousands of them slows no other.

| Rejected | Why |
|---|---|
| [The same subtables in one allocation, compacted in place](experiments/table-slabs.patch) | About 10% faster, with up to half more memory for small tables. Moving slots costs as much as the TLB misses. |
| Cuckoo hashing (not built) | At a load of 85%, an insertion evicts about one entry, whose cache miss cannot be prefetched. An ID could have only eight periods. |

## One node on 12 cores

`experiments/replay/one_node.sh` sends uncompressed OTLP without TLS, unverified. **12 million spans/s are not reached:** the old build took 2.5, 3.9 and 4.9 million, and the
new one 4.7, 6.0 and 6.7. Runs at up to 5 million used 4.2 cores with 600 ms of backlog in the sockets, which the choice of `GOMAXPROCS` probably does not see. At 6.7 million:

| Stage | ns a span | Busy time of its goroutine |
|---|---|---|
| Scanning, with the copy into the block | 540 | |
| Reading sockets | 250 | |
| Assembly of a third of the spans | 120 | |
| Sorting the index | 64 | 43% |
| Packing, for two readers | 41 | 14% each |
| Commits, with the follower's time | | 65% |

So the requests alone would take 9.5 cores at 12 million, and commits and the sort would then be close to their limits.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| AES-GCM with VAES | 45 ns of the 60 between nodes | `crypto/tls` takes no other cipher, so it needs a record protocol or a patched cipher table, and our own assembly. |
| Packing summaries while they are sorted, and caching them packed | 25 ns, and a quarter of the cache | Readers of other partitions would need a second path, and the serial sort would be longer. |
| Caching the hashes of repeated runs | Under 10 ns of 28 | Hashing is a third of a fingerprint. Resolving parents across runs is the rest, and remains. |
