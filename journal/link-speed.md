# The cost of linked traces

## Problem

With 20% of traces in batches of 128 links, a 10-minute bucket ran at 58% of normal throughput. The target is 70%.

I had assumed that linked traces are spread over the bucket. A replay of the generator's schedule (200,000 spans/s, 40,000
flows) showed a burst instead: 90% of the requests with a linked trace are in the first two minutes. Its 923,000 members
are 210,000 distinct traces in 1,626 batches, so most are stored by several shards.

## Floor

Every request with a span to store must be inflated once: 34,614 of the bucket's 222,911, or 48,056 if representatives and
linked traces are fetched apart. A run at e461517 inflated 197,587. Its three cores were saturated during the burst, which
raises that count, because shards then fetch at different times. Every plan of every shard reads most requests of the link
cursor's step, and a holder shares a read only between concurrent calls.

## Changes

Three nodes and the generator on three cores of a shared machine, data on tmpfs, not verified:
`gen --rate 200000 --duration 60s --compression gzip --batch-links 0.2` into a new bucket, with the nodes measured for 120 s.
Each run stores 897,000 to 918,000 members. These are single runs, and each row adds to the one before. CPU time includes
ingest and is noisy: the second row also spent a quarter more on applying, which it does not change.

| Change | Requests inflated | CPU-s |
|---|---|---|
| 05451c8 | 92,788 | 167 |
| Shards start large fetches together, at the end of an interval of cluster time | 80,561 | 189 |
| Plans of up to 131,072 members and links instead of 49,152 | 58,490 | 118 |

The plan limit grows with the memory budget, and reaches that value at 8 GiB. The lookup cache grows with it. Aligned fetches
add up to three intervals before a member is readable, and stop when the link cursor lags.

The first row already has three changes that I did not time apart. The figures are their shares of the 607 CPU-s at e461517.

| Change | Cost before, CPU-s |
|---|---|
| Owners answer lookups with copies of scratch records, not CBOR | 20 in the handlers, and a part of 21 in CBOR |
| A scratch record holds 128 link targets, and leaders probe their filter in the response buffer | 7 on the leaders |
| Replicas insert index rows in key order | 18 for applying growths |

## Result

Rows I and K of the benchmarks at half their rate and flows, side by side on the same three cores, one verified run each:
239,000 and 174,000 spans per CPU-second, or 73%. The low rate favours that ratio, because fixed costs are a larger part of
both runs. The difference is 200 µs for each member. The bursts saturated the cores, and p99 was 1.4 and 3.0 s.

## What remains

From the profile of the last row. The floors are estimates.

| Step | µs a member | Floor | Why it stays |
|---|---|---|---|
| Extraction | 20 | 8 | A request is read for its representatives, and again for each step that has a trace in it |
| Applying, three replicas | 10 | 6 | One index row each |
| Lookups | 9 | 2 | Two scratch blocks are read for each trace and shard. A block cache for each request was not built. |
| Normalizing | 7 | 2 | Once for each shard, not for each trace |
| Flush and compaction | 6 | 3 | Index keys are random |
| Packing | 3 | 3 | |
