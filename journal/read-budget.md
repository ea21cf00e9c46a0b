# The memory budget of reads

## Problem
Twenty concurrent `/api/v1/changes` over 1.65 million flows took a node with a budget of 1 GiB to 2.2 GiB, and the
cluster refused spans for 35 s. There were four causes:

- A node allowed 32 scans, each up to two pages ahead in 16 shards, whatever its memory.
- A shard went on with a page after its caller's timeout of 2 s, while the retry started another.
- A ranking kept every flow, to return 100.
- Nothing counted a large span, which is in memory up to six times while it is converted.

## Design
Reads get an eighth of the memory budget. One pool would deadlock, because a request holds memory while it waits for a
shard on the same node, so the budget has fixed parts: requests, shards, export and cache.

| Question | Options | Choice |
|---|---|---|
| A read needs more after it has started | Reserve the worst case, which allows one read at a time. Wait, which deadlocks once every holder waits. Fail, which a span larger than the pool always would. | One read of a pool may overdraw it. That one never waits, so all finish, and the peak is the pool plus one read. |
| Read-ahead | A fixed number of shards | One shard, and more only from the first half of the pool. |
| Between the steps of a request | Release and queue again | Keep the reservation, or an almost finished request would time out behind new ones. |
| Status pages and decisions | The same queue | Summaries and trace lookups do not queue. |

A cancelled caller sends a frame with method 0, which ends the handler's context. A page ends after a third of the
caller's remaining time, so a slow scan makes progress instead of timing out again and again.

## Results
Peak resident size of the node that serves the reads, from `go test ./test -run StayWithinTheMemoryBudget -v`, one run each
on a shared machine. Times include the clients' retries after a 503.

| Reads | Budget | Before | After |
|---|---|---|---|
| 60 of `/api/v1/changes`, 80,000 flows | 256 MiB | 381 MiB, 8.1 s | 126 MiB, 10.7 s |
| 6 of one 60 MiB span, as OTLP/JSON | 1 GiB | 793 MiB, 3.5 s | 363 MiB, 3.3 s |
| The same through the Jaeger route | 1 GiB | 979 MiB, 5.0 s | 474 MiB, 7.9 s |

The original case had three local nodes with budgets of 1 GiB, 1.65 million flows from `gen --flood unique-names`, and 20
clients that repeated `/api/v1/changes` for 35 s during 20,000 spans/s. It ran once for each build. The later one also has
the store's segments, so the difference is not the budget's alone.

| | Peak resident size | Answers: 200, 503 | Refused requests | Acknowledgement p99 |
|---|---|---|---|---|
| 6669f42 | 3,899 MiB | 0, 80 | 1,737 | 13.7 s |
| With the budget | 359 MiB | 66, 29 | 0 | 61 ms |

The parts of the design were not measured one by one, nor was the speed of a single large read.

## Cost
A slow client keeps its reservation. With a budget of 1 GiB, two stalled downloads of a bucket blocked a third read for a minute.
A write now fails after 4 s if another read is waiting, which is half of that read's timeout. Clients that are slow but make
progress are not dropped, because a large download over a slow link could then never finish, so two of them still fill that budget.
