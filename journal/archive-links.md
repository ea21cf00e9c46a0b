# Links into the archive: a second worker that follows unresolved links

**Problem.** A settlement run links to payments from hours ago. Those were repeats, so its group stayed without them although the archive had every span.

**Floor.** A link has no time, so each period back to the target must be asked for it. Then one read of each request with its spans.

## Options

Only the chosen ones were built. Sizes are computed for 900,000 traces/s.

| Question | Option | Result |
|---|---|---|
| Who follows | The link worker, with a longer reach | Its tasks hold the cursor, so sealing and the release of logs would wait for S3. |
| | **A worker of its own, which commits while the link worker waits** | Groups keep one writer at a time, and nothing waits for the archive. |
| Finding work | Scanning the additions | It costs a lookup for every member, and a group that shares a trace has no addition. |
| | **A row that names the grown groups** | The leader writes it with the growth. Only groups that still have unresolved links minutes later are read. |
| Searching a period | The sections of the IDs | 460 kB for one ID, and 2.7 GB for 10,000 |
| | **A Bloom filter for each section, read in joined ranges** | 13 kB, and 100 MB with the false positives. A read by ID without a hint gains the same factor of 35. |
| Sharing stored bytes | Reusing the shard's copy of a trace | Packs expire by time, so that copy can go before the group. **Each trace is written anew.** |
| A damaged object | Retrying | It would block a shard's links for a day. **Its traces are skipped and counted,** like those of a missed period. Other errors repeat the pass. |

Links are collected for three periods, because a target that never arrived costs two requests for each period of the retention, and such links are common.

## What was wrong at first

- The link worker follows a trace only when it adds it. A recent trace that came from the archive first would have hidden its guaranteed neighbors, so it gets a task.
- A pass kept only the first link of a group to each target. The seeded model test found a later member whose link meant another window.

## Measurements

Single runs with three nodes on three cores of an overloaded machine, and SeaweedFS behind a proxy that adds 30 ms to each request.

With the default settings, a settlement linked to 10,000 repeats that had arrived in 1,000 requests, 37 to 46 minutes earlier. All had joined 4 min 47 s after its
arrival, and the 100 traces that they link to 3 s later.

| Read by ID, nine times | Median | Slowest |
|---|---|---|
| No hint, 1,447 periods of one second | 1.35 s | 1.45 s |
| The same for an absent ID | 1.21 s | 1.44 s |
| `window_start` | 0.31 s | 0.33 s |
| `time`, with the default settings and at the lowest CPU priority | 0.85 s | 1.44 s |

## Limits

At 900,000 traces/s, a day of filters is 155 GB, and 1,000 targets that never arrived read 18 GB of them in a pass. The ten minutes hold there only while few links dangle.
A hint in the link, or filters that cover an hour, would remove that.
