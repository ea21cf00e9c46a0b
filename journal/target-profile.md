# The target profile, and dividing its verification

## Problem

The generator's traces had 6.7 spans of fixed size, and at most 64, because the verifier keeps a trace's spans as the bits of one word. The target has 25 on average
with a heavy tail. Verifying a run of 28 generator shards also took longer than its load, since each shard read every record with its spans.

## Large traces

| Option | Assessment |
|---|---|
| Wider span sets | Not built. Every delivery and window of the replay would grow from 8 to 256 bytes. |
| A bit stands for a loop: up to 256 sibling spans that one request carries together | Chosen. Only counting and regenerating spans change. |

Sizes are log-normal. With 20,000 flows the median is 14 spans, the 99th percentile 164, the 99.9th 387 and the maximum 2,000. A large trace has at most 64 distinct
spans and 10 calls, so it is more repetitive than some real ones. Request sizes are uniform from 1 to 512. A log-uniform size would mean 244,000 requests a second at the
target, which 40,000 hosts with the SDKs' timeout of 5 s do not send.

On a busy machine a span takes 470 ns to schedule and encode, or 1,260 ns in the Collector's order, against 310 and 900 for `finchline`. It has 480 bytes instead of 365.
The catalog of 400,000 flows takes 7 s to build and 370 MB.

## Reading only a shard's records

A record must be checked by the shard that generated it, which alone has the arrival times. So the division is by trace ID: a sharded run's IDs start with the shard's index, and
the registry applies `trace_id_prefix` before it reads any span. Dividing by fingerprint would have moved every shard's history into the merge. The other profiles keep their IDs,
so their shards still read everything.

One part does not divide: each shard computes the shape of every flow that it has sent. That now uses all cores. A run of 28 shards was not repeated.
