# The archive: named objects, one cursor in the metadata

**Problem.** A repeat was readable for five minutes. The logs are immutable and self-contained, and the checkpoints map a trace ID to its positions, so
keeping both for a day needs no new encoding. The questions were who uploads, how a reader finds an object, and who knows what is missing.

**Floor.** One verified read and one write of each log byte, and a sort of about 50 bytes a trace.

## Options

Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Objects | One for each node and period, found by listing | A day of 100 nodes has 144 pages of names, and no list shows that an object is missing. |
| | **Names that follow from the period and the stream or the partitions** | No listing, any holder writes the same object, and a missing one is an error. The records cross the network once, about 5 bytes a span. |
| Indexes | One object for each partition | 370,000 uploads a day, which cost more than the storage of a small cluster |
| | One for each shard | The first version. Three nodes have 16 shards, so 23,000 uploads a day. |
| | **One for 64 partitions** | 5,800 a day |
| Progress | Markers in the store | `status` could not name a missed period while the store is down, and nothing would hold the logs. |
| | **A cursor and the missed ranges in the metadata** | The existing watermarks then keep, repair and copy the waiting logs. |
| Upload | Multipart, of unknown size | A buffer for each upload, and a killed node leaves parts that are billed. |
| | **One request of known size** | The logs' sizes are known. An index waits in a scratch file. |

## What was wrong at first

- A period was given up at a fixed distance behind the registry's cursor. After a stop of the cluster that cursor jumps, and the last minutes before the stop
  would have been missed although the store works. The delay now counts the leader's elapsed time.
- Holding the indexes let the leader discard a checkpoint that was still later than the start of a replay. Three of the first 42 simulated seeds found that.
- All starting nodes wrote one key to check their access. In a directory they deleted each other's temporary files. Each check now has its own directory.

## Measurements

All are single runs on a busy machine, with the clusters of one table side by side on four cores, and SeaweedFS 4.18 and tmpfs on that machine.

| Server CPU, ns a span; three nodes, verified | No archive | Directory | S3 |
|---|---|---|---|
| 250,000 spans/s, 300 flows, periods of 20 s | 2,180 | 2,269 (+4%) | 2,211 (+1%) |
| 80,000 spans/s, 40,000 flows, periods of 30 s | 7,046 | 7,165 (+2%) | 6,883 (-2%) |

In the first row the archive has 4.5% of the profile with a directory, and 2.8% with S3. So the differences are partly noise, and the cost is about 60 to 100 ns a span.
With agents at 400,000 spans/s the archive had 8.7% of one profile, of which 6.1 were the kernel's writes to tmpfs. A node that needs less than 1,000 ns a span would be near the limit of 10%.

| Read from S3 | ms |
|---|---|
| 10 spans; 10,000 spans; one period searched | 11; 25 |
| 10 spans, with `window_start` | 10 to 19 |
| No hint, 965 periods of one second, found or not | 200 to 300 |

A day has 1,440 periods, and a search reads 64 at a time, twice each. At 30 ms a request that is 1.4 s, which is computed and not measured.

Two million generated spans in one period gave 126 MB of logs and 15 MB of indexes. At S3's list prices an upload costs as much as storing 7 MB for a day, so
with three nodes and ten objects a minute, requests cost less than storage from about 17,000 spans/s on. Below that they cost at most 0.07 USD a day.

minio-go adds 4 MB to the executable, and 1.0 MB to an idle agent's RSS (21.4 to 22.5 MB), of which 0.3 MB are regular expressions that it compiles at start.
