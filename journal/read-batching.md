# Reading client sockets once per commit

## Problem

After [wake-ups.md](wake-ups.md), three nodes at 400,000 spans/s still made 5,600 context switches a second. Every TCP
segment woke a thread, although its request then waited for the next commit. The scheduler and the monitor thread took 17%
of the CPU, and each request ran on cold caches: decoding its HTTP/2 headers took about 30 µs.

## Method

Three nodes, 512-span uncompressed gRPC at 400,000 spans/s, 300 flows (so that storing does not count) and an 8 s window.
The runs were not verified. Unless marked *busy*, they ran on an otherwise idle 32-vCPU machine, three times each,
alternately. *Busy* runs are single ones on five cores of a machine with other load, where equal runs differed by 20%.
Figures are thousands of spans per server CPU-second.

## Kept

| Change | Before | After | Gain |
|---|---|---|---|
| Socket calls that bypass the scheduler, alone (*busy*) | 461, with 5,600 switches/s | 540, with 4,600 | Part of the next row |
| That, read batches, scanning on the reading goroutine, and early reuse of payload buffers | 526, 543, 526 | 618, 645, 600 | 17% |
| Groups of 12,288 spans instead of 4,096 (limit 60 ms here, 50 ms in the product) | 565, 561, 573 | 685, 626, 633 | 12%; p99 from 49 to 76 ms |
| Huge pages for buffers from 2 MiB, after a 22 s warm-up | 628, 704, 731 | 668, 846, 811 | 11% (6 to 20%) |

The three additions of the second row were not measured apart. Free buffers are now kept for 30 s instead of 5, because
faulting them in again was 2% of a profile.

Single runs with all of it: HTTP at 700,000 spans/s, 847 with a p99 of 71 ms. Without huge pages, 32-span requests on 9,000
connections at 400,000 spans/s gave 342 with a p99 of 76 ms.

- **The Go poller cannot ignore a socket for a while**, so client sockets live in an epoll instance of their own, behind
  `net.Conn`. TLS, net/http and the gRPC server are unchanged. The simulation and other systems run the same pacing, but
  read as data arrives.
- **Large transfers.** A batch reads at most one socket buffer or flow-control window per connection. The first version
  suspended batching during large requests, which would not have helped one connection with many small ones. Now a batch
  polls again after any read of 256 KiB.
- **Huge pages first looked like a 7% loss** (565, 561, 573 against 604, 630, 597). Those runs had a 10 s warm-up. A profile
  showed first touches of new buffers, which are expensive under a hypervisor.

## Clients with few concurrent requests

Batching hides when requests were sent, and the pacer needs that to recognize clients that wait for acknowledgements. The
first version stopped batching every 64 commits to look. The pacer now asks the kernel (`TCP_INFO`) when the last socket of a
batch received data, and lowers its delay faster than it raises it. P99 in ms from the scheduled send time (*busy*, HTTP, 4 s):

| Concurrent requests, requests/s | No batching | `TCP_INFO` with the old pacer | Now |
|---|---|---|---|
| 8, 250 | 125 | 263 | 77 |
| 4, 150 | 122 | 137 | 109 |
| 2, 60 | 92 | 171 | 98 |

Two intermediate versions kept falling out of batching, and so lost the gain: the group after an epoch boundary, and the one
after a slow commit, looked like a waiting client's.

## Latency

The default favours CPU time, and misses the target of a 25 ms p99. At 700,000 spans/s, `--max-commit-delay 5ms` gave a p99 of
33 ms and a p99.9 of 46 ms for 487 (one run, without huge pages).

At 1,000,000 spans/s the shared disk stalled repeatedly after 17 to 28 s, even once requests were compressed. I did not find
the cause. Detecting congestion from the committer's busy share, instead of from six consecutive slow commits, changed the
p99 from 428, 494 and 498 ms to 251, 465 and 287 ms, at 873, 753 and 722 against 731, 772 and 737. Compression then lasts five
minutes instead of one; these runs were too short to measure that.

## Rejected

The first two are in `experiments/blocking-calls-huge-pages-splice.patch`.

| Change | Before | After | Why not |
|---|---|---|---|
| Releasing the processor before write and fdatasync (`runtime.entersyscallblock`) | 618, 645, 600 | 604, 630, 597 | The monitor thread's share fell from 5 to 3%, but the total did not. |
| `vmsplice` and `splice` to the follower, with SO_RCVLOWAT there | 685, 626, 633 | 686, 632, 603 | No gain, and the kernel refers to the block after the call. |
| Huge pages for the whole heap (*busy*) | | | Its profile showed no more than for buffers alone. |
| MinLZ's fastest level instead of Snappy | 246 ns a span | 194 ns | A new record format for 4%, and only under congestion. |

Not built, with the share of the profile that bounds the gain: reading into the log buffer (1.5%), a parser of our own for
HTTP/1.1 (3%) or HPACK (1%, or 5% for small requests), preallocated files (2.5%). Linux AIO would mostly move the sync's CPU
time to kernel threads, where the benchmark does not see it.

## What remains

Shares of a *busy* profile before huge pages: assembly and indexes 20%, peer traffic and its checksums 19%, receiving and
responding 14%, scan 12%, scheduler and monitor thread 12%, log writes 10%, copy into the block 4%, other 9%.
