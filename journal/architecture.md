# Architecture: where the code departs from the starting design

The starting design (log bodies where they land, route summaries, assemble as a pure function, claim in Raft shards) and
its seven invariants are kept. These mechanisms changed. Unless a number is given, the choice was made by reasoning
before the code was written, and the alternative was not built.

| Starting design | Built | Why |
|---|---|---|
| Protocols as single-threaded state machines, for simulation | Ordinary goroutines, simulated on a seeded Go runtime with virtual time | A state-machine core leaves its threaded shell untested, and the shell is where buffers, timeouts and Pebble live. See `simulation.md`. |
| One log per stream, with the index as a record in it | A log file and an index file per epoch | Indexes must live twice as long as bodies, and in one log they would pin them: at 6 million gzip spans/s, about 1.2 TB instead of 0.8 TB (calculated). Release, repair and derivation become whole-file operations. |
| An idle epoch commits an empty index | An idle epoch writes nothing | The writer knows that it sent nothing, and a sealed stream holds only what was sent, so "empty" needs no fsync. Idle nodes and standby streams do no disk I/O. |
| A seal is one length | A seal lists every epoch's size | With a file per epoch, a missing file could mean an empty epoch or a rolled-back disk. With the list, any copy can be checked, and the list of holders is only a hint. It costs about 10 bytes an epoch in the metadata. |
| A hedged append exists on both streams, and readers collapse the copies | The stream that loses the race is sealed without the block | Two deliveries of a late span can have the same arrival millisecond, so collapsing needs a request ID in every summary. Sealing needs nothing in the readers. A copy survives only if the follower's seal beats the writer's, which takes a fault, and then `spans_late` may overcount. The cost is a new standby stream after each hedge, so a cancellation block later [replaced the seal](failover.md). |
| One report per partition | One report per node, applied only if all its partitions are at that interval | With Zipf traffic over 256 partitions, I estimated that nearly half of all traces would become a registry entry at 1 million spans/s. Combined over a fifth of the partitions, about an eighth do. |
| Open traces spill to disk | They stay in memory | An assembler that falls behind leaves the backlog in the streams, so its memory is bounded by rate × window. Refusal at the memory budget bounds the rate. |
| Admission has hysteresis | Before that, each node admits a share of its clients, in turns | Torn traces have few shapes, and no node is idle. See [overload.md](overload.md), also for the loads on which it does worse. |
| A link is summarized for its target only | For its source as well | With the target's copy alone, a link's source is known to be closed only one window after the link arrives, which would seal buckets two windows after their end. |
| Each index has one label per span | Two labels for one window after a change of `tag_keys` | A trace takes the rules of the bucket in which it opened, which the writer cannot know. An index names its rules, and a holder derives it again if they are not the reader's, so no timing assumption is needed. |

## Departures from the specification

| Specified | Built | Why |
|---|---|---|
| Incomplete shapes are stored after complete ones | Also in the same commit, while the shard is on schedule | Both are in the same requests, which [are then read once](store-speed.md). |
| A link means its target's nearest window | The nearest that opens by 45 s after the bucket ends | The exact rule [contradicts the deadline](link-groups.md#what-cannot-be-exact). A group can gain an extra trace, and loses none. |
| Two limits on a request | A [third](../docs/ingest.md), on resources repeated over many traces | Each stored trace has its own copy of its resource. |

## Peer transport

gRPC between peers would cost three goroutines and two 32 KiB buffers per connection. A node of a 200-node cluster has
400 connections and a budget of 60 MB, so `internal/transport` is a small multiplexer with one goroutine and 1 KiB each.
Control messages are CBOR, through a library. Bulk bytes travel as an uncopied attachment.

## Mistakes

- When no copy had some block, the first version dropped the whole epoch. The simulation found a run in which that
  discarded acknowledged blocks that one holder still had. The epoch is now cut at the lost block.
- After a failed write, the next call could pick up the closed connection before its reader had noticed. The first
  transport test caught it.
