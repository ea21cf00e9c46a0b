# The cost of storing, Raft and Pebble

## Problem

Storing, the search index, Raft, Pebble and their scrub were about a quarter of a node's CPU time on the default load, and half of it with links or 20,000 services.
The aim was half of that. **It is missed:** the calls, the scrub, the seeks and the index fell by about half or more, but storing a trace did not.

Counters in a temporary build showed how often each cost is paid. Three nodes, 200,000 spans/s, a report interval of 2 s, 40 s after the first bucket:

| In 40 s | Before | After |
|---|---|---|
| `FindContainers` calls | 9,632 | 2,160 |
| `DeliverBulk` calls | 3,559 | 1,800 |
| `DeliverControl` calls, of which about 2,900 serve the benchmark's polling | 8,808 | 7,171 |
| Synced batches | 5,465 | 3,001 |

"Before" already lacks the workers' read barriers and the announcements of commits, and "after" still has separate heartbeat responses. Four fifths of the write-ahead log were reports of traffic counts.

## Changes

Times are from single profiles of three nodes on a busy machine, in ms of about 35,000.

| Change | Why the cost was paid | Gain alone |
|---|---|---|
| A shard publishes its state after the batch | Each wakeup of twelve workers took a round of heartbeats, only to wait for the local commit | Not counted |
| No append that only announces a commit | It and its response were half of a proposal's messages | Two calls for each follower and round |
| A node's shards start one round in 25 ms | Reports and batches come in bursts | The second and fourth rows above |
| A heartbeat's response waits for the follower's tick | It was a call of its own | Half of the idle calls, by calculation |
| A node's shards search for subsets together | One never-seen flow took 32 calls, in each shard and interval | The first row above |
| Search terms are found while a trace is stored | Reading it back took more than its terms | 1,190 to 530; with links 3,170 to 1,480 |
| The scrub compares files with the checksums of their parity | Pebble allocated and cached every block | 1,040 to 310 |
| 4 flushes a compaction instead of 16, into a level of 8 MiB | A seek opens a table of each flush | Reads 3,250 to 1,440, which includes the scrub's; flushes and compactions 1,330 to 1,580 |
| A cache of 112 MiB instead of 160, which the scrub no longer fills | | With the two rows above, 1,901 to 1,556 MB of peak RSS |
| Service limits scan a quarter as many stored bytes | | 160 to under 130 |
| A step's first batch of link groups is sized from earlier steps | Each batch takes three or four lookups in sequence | 17 sequential lookups to 9, in a model of the target's traffic |

The small level 0 has a price. With 1.6 million records in 200 s, reads fell from 13.1 to 9.1 s, but compactions and their writes rose from 8.6 to 12.1 s. A week's store was not measured.
The first batch had been [sized like this before](links-at-the-target.md), and overflowed its plan when links began. It now stays at 16 groups until one has had links.

## Not built

| Option | Why |
|---|---|
| Search terms cached for each template | Few templates repeat within a batch, and a node's cache would need tens of megabytes. |
| Verdicts on new flows as segments, or implied by a cursor | Their rows are a tenth of the time with 440,000 never-seen flows, and nothing afterwards. Every reader of headers would change. |
| Heartbeat responses in the call's own response | A leader whose followers cannot call it would keep its quorum and commit nothing. |
| Proposals only at a tick | It adds 200 ms to each step of storing, and limits catching up to five reports a second. |
| Representatives without links, where a flow has a choice | A real flow is linked always or never, and rare flows have no choice. |

## What remains

- A representative costs the leader about 50 µs on the busy machine, in five similar parts: rebuilding, the shape, the terms, the pack and the flow's entry.
- Each byte of a command is written four times on a replica, as an entry and as a row, to the write-ahead log and to its mirror. That and the flush are 8 to 16% of the time.
- 440,000 never-seen flows in 22 s were stored and judged in time, at 125 µs each with ingest.
- With two consumer groups, 2,000 flows and a budget of 200,000 in buckets of 30 s, every bucket was sealed within 15 s. A member took about 110 µs, of which over half is lookups, mostly to measure groups.
