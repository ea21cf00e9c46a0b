# One node that receives all requests

## Problem

With cores to spare, such a node stopped at 1.5 to 1.7 million spans/s on 3 to 4 cores. I expected the single committer, the lock
of the append queue, or the generator. It was none of them: commits took 6 ms each, and a third of the time in all.

## Finding the cause

Three generators sent uncompressed gRPC in a closed loop to one of three nodes, on a dedicated machine with 32 vCPUs (Zen 3), with a
3 s window and 4,000 flows. These are single unverified runs of 4 s. Goroutine dumps showed about 600 requests waiting for a scan
slot, and the slots' holders waiting for a time slice.

| Variant | Million spans/s | The node's cores | `GOMAXPROCS` |
|---|---|---|---|
| As it was | 1.76 | 2.7 | 5 to 10 |
| `GOMAXPROCS=16` | 2.59 | 3.6 | 16 |
| Scans never yield | 6.01 | 8.8 | 20 |
| Both | 5.54 | 8.1 | 16 |

In a burst, each scan waited for a time slice in a queue that admits one goroutine at a time. That also kept the utilization
below the level at which the processor count rises.

## Choice

Scans yield so that a commit finds a processor. From four processors on, they now get slots for three quarters of them and do not
yield, which serves the same purpose. With fewer, nothing changes. The processor count also doubles when scans have queued for 30 ms.

| Load | Million spans/s | The node's cores | Its ns a span |
|---|---|---|---|
| 800,000 spans/s offered | 0.81 | 0.9 | 1,081 |
| Closed loop of 450 requests | 4.48 | 4.7 | 1,047 |
| 4 million offered from a cold start, with refusals and retries | 3.29 | 5.8 | 1,749 |

The last run had not worked off the backlog of its start after 9 s. Queued payloads leave the cache and exceed the buffer pool, so
copying, clearing and garbage collection took over a quarter of its time.

After [cheaper encoding](template-log.md#a-third-pass-instructions) and [one rule for the processor count](wake-ups.md#which-runtime-settings-still-pay),
three unverified runs of 5 s gave 4.97, 5.29 and 5.14 million spans/s in the closed loop, on 4.2 to 4.7 cores. The node took 951, 815
and 825 ns a span, against 821, 747 and 796 at 810,000 spans/s: 86, 92 and 96% of its efficiency on one core.
