# What the fixes since the second release cost

## Speed

`9eec188` and `ce27e36` ran alternately on an otherwise idle machine with 32 AMD EPYC cores. Every run was verified.

```sh
go run ./bench --rate 300000 --window 10s --lookback 5s --bucket 30s --encoder collector --compression gzip --no-align
```

| | `9eec188` | `ce27e36` |
|---|---|---|
| Spans per server CPU-second | 385,238, 402,813, 406,137 | 410,628, 387,084, 429,120 |
| p99 of acknowledgements | 68 to 71 ms | 67 to 68 ms |
| Sealed after the bucket's end | 12.7 s | 12.8 to 13.7 s |
| Peak memory of three nodes | 1,351 to 1,365 MB | 1,356 to 1,385 MB |

The ranges overlap, so the cost on this load is below the noise. The runs were too short for the scrubs to matter, and had no links,
limits or export.

The same comparison ran again after the parity files and the mirrored write-ahead logs:

| | `9eec188` | `d851cb9` |
|---|---|---|
| Spans per server CPU-second | 412,912, 447,535, 469,382 | 467,370, 418,368, 382,382 |
| Disk writes per span | 191 bytes | 209 to 214 bytes |
| p99 of acknowledgements | 66 to 68 ms | 65 to 68 ms |
| Sealed after the bucket's end | 12.5 to 12.6 s | 12.4 to 12.7 s |
| Peak memory of three nodes | 1,320 to 1,349 MB | 1,367 to 1,383 MB |

Disk writes rose by 11% and memory by 3%. The median throughput is 7% lower, but the ranges overlap, and the slowest run waited 25 s for the host's processors.

The same comparison with b5087fd had no violation either. One run of 9eec188 waited 129 s for the host's processors and missed the latency limit, so it is omitted.

| | 9eec188 | b5087fd |
|---|---|---|
| Spans per server CPU-second | 398,268, 436,976 | 455,470, 403,470, 431,312 |
| Disk writes per span | 191 bytes | 199 to 210 bytes |
| p99 of acknowledgements | 67 to 69 ms | 65 to 67 ms |
| Sealed after the bucket's end | 12.6 s | 12.0 to 13.4 s |
| Peak memory of three nodes | 1,341 to 1,345 MB | 1,365 to 1,389 MB |

9d4ab34 had no violation either. Disk writes are 10% above those of 9eec188, and memory 2%.

| | 9eec188 | 9d4ab34 |
|---|---|---|
| Spans per server CPU-second | 400,926, 375,531, 456,904 | 456,443, 416,687, 408,554 |
| Disk writes per span | 191 to 194 bytes | 208 to 213 bytes |
| p99 of acknowledgements | 66 to 71 ms | 63 to 66 ms |
| Sealed after the bucket's end | 12.0 to 12.6 s | 12.7 to 13.5 s |
| Peak memory of three nodes | 1,331 to 1,347 MB | 1,378 to 1,384 MB |

## Availability

| Change | Cost |
|---|---|
| [The lease](bugs/unmarked-torn-traces.md) | Without a metadata quorum, ingest stops after 12 s. A crash marks about 15 s of records, and an outage of all nodes up to 156 s beyond its end. |
| [Current reads](bugs/stale-reads.md) | Every read except `status` needs the metadata quorum. `explain` takes 2 to 3 s. |
| Expiry by the quorum | Downtime extends the retention. |
| Node identity | A cluster is created 5 s later. A metadata majority that moves away from silent machines needs an operator. |
| [Evictions](bugs/faulty-machines.md) | Each marks about 15 s of records. |
| A current `status` | It can take 2.5 s after a failure. |
| [Silences](bugs/silent-node.md) | For up to 18 minutes after a machine fails silently, new flows that are part of a stored one are not announced. |
| Memory for a takeover | Three nodes refuse spans at a third of their memory budget instead of half. |
| Backoff of clients | A connection that a full gRPC port closes marks about 150 s of records. A blocked queue's marks last up to 45 s longer. |
| [Retained logs](bugs/second-history.md) | Released logs stay for up to 24 hours while a member is down, and after a restart of all nodes. |
| [Early fragments](bugs/early-fragments.md) | Near a silence or a blocked Collector, new flows are announced only at the end of their bucket. |
| [Long pauses](bugs/long-pauses.md) | A paused process hides new flows that are part of a stored one until it resumes or ends. |
| [Backoff after a refusal](bugs/backoff-marks.md) | A refusal marks 7.5 to 45 s of records instead of 4 s. |
| Operators' commands | Each takes one more metadata commit and one more request. |
| Small budgets | Assembly holds 18% less with 256 MiB, and half as much with up to 190 MiB. |
