# Blocks have a sequence number

**Problem.** A block that a writer repeats on its standby stream can stay in both streams. Format version 5 recognized the copy by
[comparing runs](bugs/repeated-block-counts.md), so a block with a client's own equal spans could not be repeated, and its requests failed with its follower.

**Choice.** A block's header has the number of requests that its writer has received earlier in the epoch. A record's ordinal is that number
plus its index, so a request has the same ordinal in every stream, and assembly compares one integer that each run already carries.

| Option | Cost | Result |
|---|---|---|
| A block number in each run | 2 to 3 of about 35 bytes a span | Rejected |
| A table of blocks in each partition's section | Changes the runs' wire format and the relays | Rejected |
| Ordinals that continue across a writer's streams | 4 bytes a block, and 16 bytes in an index for each earlier request that went to the other stream | Chosen |

Assembly must know which rule applies. `Version6From` cannot tell it, because a writer can have logged that epoch before it learned of the version.
So the highest bit of a run's request field says that its block has a sequence number, and an epoch may mix both kinds. That halves the limit
to 2.1 million requests a node and epoch.

The comparison of runs remains in the two files `version5_equal_runs.go`, for logs of version 5 and for a rolling upgrade.
