# The data path: thread wake-ups and buffers

## Problem

In the first profile of a whole cluster (400,000 spans/s, direct I/O already on), the scan was 9% of the CPU. The Go
runtime's monitor thread was 15%, its scheduler 10%, and the kernel's task switch alone 20%. On these virtual machines a
context switch cost about 40 µs, as much as scanning 120 spans.

## Method

Three nodes and the generator on one 8-vCPU virtual machine, 512-span uncompressed gRPC requests, 300 flows (so that
storing does not count), an 8 s window, and the nodes' scheduler run time over 8 s after a warm-up. The first three rows
used a 5 s window. These runs were not verified. Machines differed by up to a factor of two and drifted by 10% within
minutes, so each change ran before and after on several machines. Cells are ns per span, one figure per machine. Unless
noted, the first three are at 400,000 spans/s and the last three at 900,000.

## Kept

| Change | Before | After | Median gain |
|---|---|---|---|
| Commit delay of up to 14 ms instead of 2 ms | 6,740 5,566 | 5,435 4,379 | 20% |
| Direct I/O (`disk-writes.md`) | 5,435 4,379 | 3,781 3,130 | 29% |
| Timer slack (2 ms here; all at 400,000) | 3,781 3,130 3,870 4,919 | 2,885 2,636 2,975 3,046 | 23% |
| Delay by span count, up to 40 ms, with the IEEE CRC | 2,578 2,430 2,981 2,816 1,977 1,936 | 2,320 2,324 3,157 2,871 1,719 1,619 | 7% |
| Shared free lists instead of `sync.Pool`, at GOMAXPROCS=21 | 2,999 3,246 3,655 3,785 2,597 1,859 | 2,189 2,517 2,731 3,021 1,665 1,485 | 24% |
| GOMAXPROCS follows the load, against a fixed 5 | 2,610 2,933 2,373 2,772 1,688 2,195 | 2,057 2,483 2,263 2,633 1,587 2,005 | 7% |

- The CRC was not measured apart from the delay. The profiles put it at 2 of those 7 points.
- The commit delay is a trade-off. It buys CPU with latency that exporters, which send in the background, do not notice,
  but it rules out a p99 of 25 ms below about 300,000 spans/s a node. A client that sends one request at a time gets no
  delay.
- `sync.Pool` looked fine on 8 vCPUs. Only a run on 32 showed the collector, sweeper and scavenger at 30%: each
  processor keeps one item that no other can take, and there are only a few block buffers.
- Fewer processors raise p99 by about 10 ms, since a request can wait for an assembly step's time slice.

## Rejected

| Change | Before | After | Why not |
|---|---|---|---|
| GOMAXPROCS=1 | 2,153 2,478 2,567 2,966 2,004 1,700 | 1,774 2,126 2,162 2,430 1,225 1,201 | The cheapest by far, but p99 was 70 to 460 ms, and seconds while a bucket was being stored. |
| Timer slack of 3 ms instead of 1 ms | 2,029 2,600 2,310 2,836 1,464 2,237 | 2,074 2,582 2,152 2,531 1,432 2,002 | About 4%, with a worse p99 on most machines. |
| SO_RCVLOWAT for large peer frames (`experiments/receive-low-watermark.patch`) | 2,289 2,931 2,471 2,874 1,623 1,905 | 2,610 2,933 2,373 2,772 1,688 2,195 | A first comparison showed 6% and I landed it. This second one showed nothing, and I removed it. |
| Profile-guided optimization (all at 400,000) | 2,144 2,484 2,237 3,104 1,783 2,646 | 2,004 2,415 2,407 3,380 1,515 2,461 | Within the noise, and every dependency compiles a second time. |
| Transparent huge pages set to `always` (600,000) | 2,619 3,642 | 2,367 3,463 | 7%, but it is a system setting. |

[read-batching.md](read-batching.md) continues this work.

## Which runtime settings still pay

The runtime settings had 26 constants. Eight verified clusters ran at once on a dedicated machine, six times, each on four cores
drawn at random: the reference load at 300,000 spans/s on tmpfs, with a 4 s window, 20 s buckets and 1,333 flows.

| Variant | Thousand spans per CPU-second | Mean change | p99, ms | Decision |
|---|---|---|---|---|
| **14 constants** | 432, 454, 470, 509, 472, 497 | | 65 to 68 | Kept |
| The earlier 26 | 426, 447, 463, 495, 475, 488 | -1% | 64 to 70 | Deleted |
| `GOMAXPROCS=3` | 392, 420, 433, 467, 430, 453 | -8% | 61 to 65 | The count keeps following the load. |
| `GOMAXPROCS=1` | 430, 454, 477, 495, 500, 507 | +1% | 63 to 69 | The bound for any policy |
| No timer slack | 402, 416, 426, 459, 458, 459 | -8% | 64 to 70 | The slack stays. |
| A commit delay of 100 ms, for 24,576 spans | 445, 471, 499, 529, 494, 512 | +4% | 117 to 122 | Not the default: an SDK has one request in flight, so its highest rate would halve. |
| [The heap in huge pages](experiments/huge-page-heap.patch) | 440, 465, 484, 530, 493, 517 | +3% | 64 to 67 | Not kept: 6% more resident memory, which the budget does not count. |
| Profile-guided optimization | 428, 452, 475, 500, 480, 498 | 0% | 63 to 68 | Not used |

One moving average now doubles and halves the processor count. It replaces a policy for one processor, another for several, and
the scheduler's latency histogram. The collector's percentage lost its steps and is at most Go's default, and an idle
collection depends only on the garbage and its rate. In one idle run of six nodes, the build had the CPU time of `6669f42` and
2 to 3 MB more resident memory; that comparison includes all other changes.
