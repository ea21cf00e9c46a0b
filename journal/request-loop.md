# Requests in loops

## Problem

A request cost about 100 µs, so the SDKs' batch size decided the cost of a node. A profile of three nodes at 200,000 spans/s, in gzip
requests of 32 spans on 2,000 TLS connections, showed no single cause. A connection sends three requests a second, so all of its
state has left the CPU's caches each time: its goroutine's stack, its HPACK maps and its client's certificate.

The table has µs a request, from pprof on a **busy** machine. The floors are estimates.

| Stage | Before | After | Floor |
|---|---|---|---|
| Writing the response, with TLS. On loopback that includes its delivery. | 17 | 16 | 10 |
| Reading and decrypting | 16 | 9 | 6 |
| Frames and HPACK | 13 | 4 | 1 |
| Authorization, admission and the memory budget | 6 | 1.3 | 0.5 |
| The request's goroutine: stack growth, and waiting for the commit | 8 | 1 | 0.5 |
| **Sum, without inflating, the scan and the collector** | **60** | **31** | **18** |

## Choice

- **Workers read the sockets.** The batcher's epoll instance queues the ready connections. A worker reads one into its own buffer, and
  feeds a state machine. A short read proves that the socket is empty, so a request takes one read and one write. `crypto/tls`
  resumes a record after a timeout error, which is what the socket below it returns when the buffer is used up.
- **Other workers scan.** Reading never waits for a scan, so a backlog is always visible to admission. That replaces the rule for
  which requests were scanned on their connection's goroutine.
- **One goroutine answers a commit.** Writes never block: what a socket does not take goes to a bounded queue below TLS.
- **A connection keeps its last authorization**, until the rights, the authorities or the token change, or the certificate expires.
  Caching header blocks cannot work, because grpc-go adds each `grpc-timeout` to the HPACK table, which renumbers all entries.
- **OTLP/HTTP uses the same loop.** net/http parses a head only if it differs from the previous one in more than its length.
- **Service limits** collect a request's runs outside their lock and prefetch its labels. A report visits only the services that
  have sent spans. Before, with 20,000 services on a busy machine, reports took 1.4% of the CPU time and requests 2%.

Other systems, the simulation and agents feed the same state machines from one goroutine for each connection.

A request still allocates its two structs. A refused ticket and a late wake-up can refer to them after the response, and the profile
has allocation at 0.5 µs, so they are not pooled.

## Gains

The loads ran side by side, as in `experiments/replay/compare.sh`, on a dedicated 32-vCPU machine: three alternating runs, verified. The nodes use TLS, and have a 4 s
window and 12 s buckets, so their fixed costs are higher than the defaults'. Cells are thousands of spans per CPU-second.

These changes alone, on `088760fc`, before workers yielded:

| Load | Without | With | Median gain |
|---|---|---|---|
| gzip, 32 spans a request, 300,000 spans/s | 199, 204, 193 | 246, 245, 240 | 23% |
| Agents, 32, 200,000 | 200, 217, 209 | 260, 249, 235 | 19% |
| gzip, 512, 300,000 on 500 connections | 372, 383, 381 | 388, 389, 377 | 2%, within the noise |
| Uncompressed, 512, 600,000 on 400 | 481, 533, 514 | 514, 509, 489 | None |

The first and third rows give **82 µs a request before and 51 µs after**. Of the 51, an estimated 15 are the Huffman tables, the cold
templates and the other fixed costs of a small scan. The parts of the change were not timed apart. An HTTP load in those runs
is omitted: its generator opened a connection for each waiting request, and both versions spent most of their time in handshakes.

The remaining figures are from a **busy** machine. They compare `43a59d3` with a later main, which also has traffic metrics and other changes.

| Load | `43a59d3` | Main |
|---|---|---|
| gzip, 32 spans a request, 100,000 spans/s, each alone | 166, with a p99 of 67 ms | 185, with 60 ms |
| The same, twice side by side on four saturated cores | 178, 158, with 84 and 317 ms | 186, 151, with 1,671 and 733 ms |
| OTLP/HTTP, 32, 50,000, side by side | 106, with 86 ms and 571 MB | 120, with 172 ms and 430 MB |
| zstd, 20,000 services, 100,000, side by side | 220, of which limits are 5.9% | 184, with 2.5% |
| One node on 12 cores, in million spans/s: three unverified runs of `experiments/replay/run.sh` | 2.6, 2.8, 3.1 | 6.9, 6.6, 6.4 |

In the second row's last pair, requests took 1.74 s of the profile instead of 2.25, but everything else 3.10 s instead of 2.56. With
these changes alone, the zstd load went from 194 to 200. Two HTTP pairs at 70,000 spans/s overloaded their cores, and gave no result.

**The 12 million spans/s of one node are not shown.** Those runs were uncompressed and without TLS. The node used about six cores, and
I did not find out whether it or the client was the limit. Its first second after idling had a third of the later rate.
On the dedicated machine, `088760fc` reached 8 million, and the present workers were not measured there.

## Own code against libraries

Own protocol code stays only if it saves about 10% of a node's CPU time on some load. `6c06436d` ran against the same commit with
`x/net/http2/hpack` and with [net/http](experiments/net-http-server.patch), in three alternating, verified runs on the dedicated machine.
The loads ran side by side, with gzip and TLS. Cells are thousands of spans per CPU-second.

| Load, spans a request | Own | Library | Result |
|---|---|---|---|
| gRPC, 32 | (192), 261, 290 | 265, 261, 257 | At most 11%, in a run in which all loads were faster |
| gRPC, 512 | (286), 437, 492 | 446, 445, 427 | This is the control: headers are a sixteenth as frequent. |
| The ratio of those rows | (0.67), 0.598, 0.589 | 0.595, 0.585, 0.603 | No gain. **The own HPACK decoder is removed.** |
| HTTP, 32 | (none), 210, 231 | 160, 148, 153 | 24 to 36% less CPU time. **The own HTTP/1.1 server stays.** |
| HTTP, 512 | (309), 426, 455 | 421, 406, 417 | Within the noise |

In the run in parentheses, the machine waited for its host's CPUs, and the HTTP generator ran out of descriptors. The HPACK decoder's
table held fields that were already classified. The figures of the other sections include it. net/http's reads are not tasks of a read batch,
and its p50 was 83 ms instead of 38, so an adapter that is tuned for it might be somewhat cheaper.

## What failed

**The first version stopped a 12-core node at 5 to 6 million spans/s, where the old one reached 8.** A trace showed scans waiting
for the append lock for 4 s in each second, although that was held for only 27% of the time. An unlock puts the next holder in the
unlocking processor's `runnext` slot. A request's goroutine used to block right afterwards, but a worker goes on. An idle processor
takes that slot only after sleeping 3 µs, which the [timer slack](wake-ups.md) makes 1 ms. Workers now yield between tasks from
four processors on, and the waits fell to 0.17 s.

Reading 112 KiB of each ready connection in turn left many large requests half received, and growing their buffers took 7% of a
profile. A connection now has a turn of 1 MiB.

Not built: a TLS record layer of our own would save two copies, at most 3%, for a second implementation of security code. Inflating
is [within about 1.5 times its floor](gzip-decoder.md), and was left alone.

## Why idle nodes queued requests

[On real machines](where-the-time-goes.md), two nodes queued requests for seconds on 0.5 to 0.8 cores. I sent 417,000 spans/s to one
node, and stopped its peers with signals for a growing share of the time. These are single runs on a busy machine.

| Case | p99 of each second |
|---|---|
| Before, both peers slow | Rising to 4.4 s, on 0.5 cores with `GOMAXPROCS=1`, and then refusals |
| Before, only the follower slow | Rising to 907 ms, until a hedge happened to win |
| Before, both peers paused once for 0.9 s | 82 ms again in the second after the backlog, so admission has no lasting slow state |
| Now, either peer slow | 41 to 68 ms after the first second |

So a **slow follower** produces the symptom, and a low `GOMAXPROCS` is its effect: scans that queue raise the count. Commits are
serial, and the hedge's delay followed their average, so a follower that slowed gradually was never left. A writer now prefers the
follower with the lower lag. The real machines' followers were not recorded, so this is a reproduction and no proof.

Two smaller causes: a request above a new socket's 64 KiB window waited for a second read interval. The batch now polls
again for it, and the p50 of those runs is 22 to 27 ms instead of 27 to 57. And after idling, the processors returned in three
steps of 100 ms. They now return in one.
