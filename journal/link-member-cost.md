# The cost of a stored member

## Problem

Batch consumers make 100 times as many stored traces as flows. The target for a member is 20 µs of CPU time over all nodes. It is not met: a member takes about 31 µs.

## Method

Three nodes on one core each of a shared machine, with data in memory. 33,000 two-span traces a second for 30 s in batches of 500, 2,000 flows,
`--window 3s --bucket 20s --lookback 30s`. That stores 1.04 million members. The same load with two flows takes 17 CPU seconds (one run), which is subtracted.
The runs checked no answers. A consumer is 1 to 9 s behind its producers, so most links span more than a window and have a [watch](adjacent-windows.md).

| Build | CPU seconds of each run | µs a member | Store, three replicas, before compaction |
|---|---|---|---|
| 43a59d3 | 54, 58, 58 | 38 | 0.9 to 1.1 kB |
| Adjacent windows and the budget | 73, 81 | 58 | 1.5 kB |
| Plus whole groups in a plan | 49, 53 | 33 | 1.2 kB |
| Plus packed watches with an earliest start | 48, 47, 51, 49 | 31 | 1.2 kB |

So the new definition of a link first made this load half as expensive again. Its watches add weight to a plan, a row to every replica, and lookups to every step.

## Changes

**Whole groups in a plan.** The traversal took the direct links of all groups first, and 250 consumers fill a plan. Their producers came in the next one, so each replica wrote a
row for every unresolved link, scanned it and rewrote it. I expected to need a new format without those rows. But a link that is resolved within one command never had a row.
The traversal now takes as many groups as fit in a plan whole, estimated from the previous ones. If a batch of groups overflows, the rest go together, so that a hub's groups still share each plan.
Applying commands fell from 8.4 to 4.4 s in a profile of 20 s.

**An earliest start for a watch.** A step looks up only the watches that a window of its range can match, and a command has them packed instead of as CBOR. The gain of 2 µs is within the
noise of these short runs, which end before most watches do. With the defaults and a lag of 40 s, it is calculated to save 14 of 15 lookups.

**Not adopted.** Binary marshalling methods on the trace ID spare CBOR its reflection for each byte, with an equal encoding. A microbenchmark gave 0.2 µs a member.

## What stands in the way

No part dominates any more. These are from one profile of the last build, and overlap a little:

| Part | µs a member | What would remove it |
|---|---|---|
| The owners' two lookups, for its windows and its incoming links | 6 | One lookup for both, and a cache of checkpoint blocks: each reads a block of its own |
| The traversal on the leader | 3 | Tables without pointers |
| Fetching, merging and compressing the trace | 3.5 | Storing traces as templates and columns |
| Applying the command on three replicas | 4 | Resolving links on the leader alone |
| System calls: block reads, peer traffic, logs and packs | 7 | Fewer bytes, as above |
| CBOR | 3 | Packed lookup requests |
| Garbage collection | 3 | The tables above |

A group that does not fit in a plan, or that grows over several steps, still has a row for each unresolved link. Real traces are larger than these, so their fetch costs more.
