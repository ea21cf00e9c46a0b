# The gRPC receiver and admission

## Problem

The receiver must log a message while it is still compressed, charge its memory while it arrives, refuse it before
reading it, and hold 9,000 connections. grpc-go decompresses before the codec runs. The ways around that are a fake
compressor in a process-wide registry, which would break the gRPC clients in the same binary, or a deprecated option that
takes one encoding. It also buffers a whole message before the handler learns its size.

## Options

`experiments/ingest/receivers` runs one receiver with the real scanner and a simulated 2 ms group commit, at
GOMAXPROCS=4, loaded by `flowdedup gen`. Figures are user plus system CPU and **include the scan**. The machine (32 vCPUs,
AMD EPYC) had a load average of 50 to 200, under which the scan benchmark alone took 300 ns a span instead of 160. So
compare only within a table. The targets (250 ns a span without the scan, 60 µs a small request) were not reached in these
conditions, and no idle machine was measured.

One run each, one after another:

| Server | 512 spans, ns/span | 32 spans on 9,000 connections, µs/request | Peak RSS there |
|---|---|---|---|
| net/http with unencrypted HTTP/2 | 1,414 | 337 | 790 MB |
| grpc-go, raw codec, static windows, stream workers | 1,107 | 169 | 328 MB |
| **internal/grpcserver**, on the x/net framer and HPACK | 982 | 123 | 160 MB |

Three runs, all servers at the same time, with grpc-go's default client windows:

| Server | 512 spans, ns/span | 32 spans on 3,000 connections, µs/request |
|---|---|---|
| grpc-go | 895, 1,036, 1,057 | 148, 159, 163 |
| grpcserver, every PING acknowledged at once | 849, 881, 883 | 113, 125, 125 |
| **grpcserver**, bandwidth probes acknowledged after 10 s | 769, 797, 822 | 87, 88, 97 |

I expected to beat grpc-go several times over. The gain is 1.3 times for large requests and 1.8 for small ones, because
the profile is mostly what both must do: scan 38%, system calls 25%, scheduler 14%, one copy 7%. The three requirements
above decide the choice more than the CPU does.

OTLP/HTTP stays on net/http: 625 to 735 ns a span beside gRPC's 666 to 686, but about 300 MB against 155 MB for 9,000
connections.

## Single changes

- **Late acknowledgement of grpc-go's bandwidth probe.** A stock client sends a PING after every response unless one is
  outstanding. Gain: 25% for small requests, 9% for large. The first measurement showed none, because the load generator
  sets static windows and so sends no probes; the table above removes those options.
- **A 16 KiB stream window for 10 s after a refusal.** A refused 187 kB request cost 96, 107 and 111 µs (GOMAXPROCS=1),
  since its whole body was already in flight. Now it costs 59, 70 and 77 µs and a tenth of the bytes. Admitted requests
  pay one round trip meanwhile. Encoding the status is 15% of the rest and is not cached. HTTP/1.1 has no equivalent: the
  refusal goes out at once, and the body is read and discarded to keep the connection.
- **Rejected: the reading goroutine handles the request and a new one continues reading**, to scan on the core that has
  the bytes (`experiments/ingest/reader-handoff.patch`). It was slower: 944 to 1,029 ns a span against 907 to 995, and 96
  to 108 µs against 88 to 94.
- Larger frames were not tried: one read already takes up to 128 KiB, whatever the frame size.

## Small requests and TLS

Profiles showed two reads for each 32-span request, 300 ns a span in the socket reads of TLS, and 70 ns a span in the HPACK
encoder for small requests. Each pair below ran at once on the same five busy cores, with 500 flows on tmpfs, verified. Figures
are thousands of spans per CPU-second.

| Change | Load | Without | With |
|---|---|---|---|
| Reading up to 128 KiB ahead into a pooled buffer (`experiments/socket-read-ahead.patch`) | TLS | 274, 283, 293 | 274, 283, 288 |
| | 32 spans, 2,000 connections | 144, 146, 161 | 144, 148, 159 |
| Response headers as plain HPACK literals | 32 spans, 2,000 connections | 140, 145, 145 | 136, 146, 145 |
| Huge pages for the whole heap | 512 spans | 517, 480 | 519, 489, with 9% more RSS |

None is a measurable gain. I had landed the read-ahead on the evidence of the profile, and removed it. The literals stay,
because a connection then holds no encoder.

## The memory budget

Reserving the declared size would let a few idle clients take the whole budget, so a buffer is at most 16 times the bytes
received. Waiting for memory would put a queue in front of the queue, so allocation fails and the request is refused.
With a plain limit, a 64 MiB request could never succeed on a small node, and a few decompression bombs could starve all
other traffic. Hence large requests may fill only half of the budget, and one of them at a time runs outside it.
