# Disk writes and compression before logging

## Problem

Every request is written on two disks. In the baseline, system time was half of all CPU, and acknowledgements stalled for
seconds when the page cache had to grow.

## Write modes

`experiments/diskwrites` appends a block and syncs it every 2 ms. The table shows CPU in µs per commit on a 32-vCPU
virtual machine with ext4, one run each, as "default timers / 1 ms timer slack".

| Mode | 64 KiB | 384 KiB | 1,536 KiB |
|---|---|---|---|
| Buffered, fdatasync | 706 / 485 | 1,008 / 775 | 4,362 / 7,331 |
| Buffered, recycled files | 639 / 400 | 866 / 517 | 1,075 / 774 |
| **O_DIRECT** | 737 / 458 | 856 / 589 | 828 / 646 |
| O_DIRECT, preallocated | 830 / 418 | 709 / 539 | 760 / 642 |
| O_DIRECT, recycled | 613 / 438 | 712 / 518 | 734 / 539 |
| O_DIRECT, recycled, O_DSYNC | 557 / 430 | 721 / 530 | 675 / 505 |

I expected a cost per byte, with O_DIRECT at 60% of buffered. Instead a direct write costs almost nothing per byte, and
every commit costs half a millisecond, most of it in waking threads. That led to `wake-ups.md`. Buffered writes are slow
only when they allocate cache pages.

Recycling would save about 80 µs a commit, or 2% of a node's CPU at 50 commits a second, and only after the first files
are released. It is not built into the product.

In the cluster (method in `wake-ups.md`, ns per span on two machines):

| Change | Before | After |
|---|---|---|
| O_DIRECT for logs | 5,435 and 4,379 | 3,781 and 3,130 |
| O_DIRECT for indexes, recent ones served from memory | 3,076 and 2,309 | 2,969 and 1,953 |

## Compressing uncompressed requests

`experiments/compress-before-logging.patch` compresses with S2 after the scan. CPU per span on six machines:

| Rate | Logged as received | Compressed |
|---|---|---|
| 400,000 spans/s | 2,153, 2,478, 2,567 | 2,335, 2,675, 2,860 |
| 900,000 spans/s | 2,966, 2,004, 1,700 | 2,864, 2,160, 2,094 |

It costs 8% more CPU at the median. The savings in network and disk pay for more than half of the compression, which I
had not expected. So by default requests stay as received.

The first full benchmark then collapsed at 800,000 spans/s, with three nodes on one disk that wrote 680 MB/s and idle
cores. A node therefore compresses while large commits are slow or its disk is half full. At 1,200,000 spans/s on a busy
32-vCPU machine (one verified 22 s run each, 2,000 flows, 8 s window):

| | Disk bytes per span | p99 | Refusals | Spans per CPU-second |
|---|---|---|---|---|
| Never compress | 805 | 934 ms | Some | 475,000 |
| Compress under congestion | 348 | 254 ms | None | 518,000 |

The CPU difference is within the noise.

That version counted slow commits of 1 MiB. A later profile at 400,000 spans/s, on a disk shared with a second cluster,
showed it compressing without need, so only large blocks count: they show a real backlog.
[read-batching.md](read-batching.md#latency) has the next rule. [Field compression](field-compression.md) then replaced
Snappy and the detection.
