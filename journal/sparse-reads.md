# Sparse reads

## Problem

In the fourth [run at the target](target-run.md), a node extracted about 1,000 requests a second, which took 0.3 of its four cores, while the link workers waited for their fetches.
A bucket [needs](links-at-the-target.md) 800 to 1,400 on average, and several times that in its first 100 s.

A shard has about 70 incomplete shapes a second. So in a backlog, one traversal covers up to 110 s of logs, and needs one request in 50. Even all 16 shards together need only one in three,
so aligning them would save little. Such a fetch is bound by the latency of each read.

## Changes

The figures are virtual times for a fetch of one request from each of 160 epochs, with 10 ms for each disk read. They do not model the disk's queue or the priority gate.

| Change | Reason | Fetch |
|---|---|---|
| None | | 3.77 s |
| The holder caches the logs' directories | A call opened and decoded each epoch's index in sequence, for up to 1 s. It returns after another second, and its successor read the remaining ones again. | 0.45 s, calculated |
| Eight extractions for each core, instead of for each node | Eight at 1,000 a second means 8 ms each, of which 0.3 ms is CPU time | 0.15 s |
| The cache of definitions may take 128 MiB instead of 32 | One dictionary can have 32 MiB, and a backlog reads several | Not timed |

Two more delays were in the reader. Both are measured in virtual time.

| Cause | Change | Before | After |
|---|---|---|---|
| The fragments of a [slow holder](slow-holders.md) went to the other copy only in the next round, after all other holders had finished | They move at once | 14.7 s | 9.7 s |
| A holder that was still answering after the round's 15 s counted as failed. For 30 s, that node's assembly then asked the follower for summaries, which it must derive from its log. | It counts as slow, which only reads of fragments consider | Summaries from the follower | From the writer |

## The leader

A link worker fetched, stored and flushed in sequence. With the [target profile](target-profile.md), storing took 28 µs a member in a profile on a shared machine, against 2 µs for the traversal.

| Change | Gain |
|---|---|
| A second goroutine rebuilds the spans and finds their search terms | Those were 15 of the 28 µs. It saves no CPU time. |
| Full blocks are proposed while the next traces are stored | Not timed. A plan of 50,000 members has about 20 round trips of 4 MiB. |

## Not built

| Option | Why |
|---|---|
| Sharing open logs between extractions; decoding rows only up to the last selected span | Each would save under a tenth of a read. In a small profile of reads of 78 µs, inflating took 30%, the read 22% from tmpfs, the rows 16%, and opening and closing 8%. |
| Inflating only a fragment's literals | They are one zstd block, and smaller blocks would enlarge every log. |
| Following the next groups while a plan is fetched | The traversal would have to see the uncommitted members. |

## Result

In the next run on real machines, 31 of 32 shards had caught up with their links 170 s after the start. The host of the other one's leader withheld 53% of its CPU time.
That run also had twice the shards, so it does not show the gain of these changes alone.

Three nodes on four shared cores, with data in memory, have no such latency. With `--profile target --rate 100000 --flows 40000 --agents` for 45 s, they took 43 and 40 CPU seconds before, and 44 and 35 after.
Those runs alternated, and checked no answers.
