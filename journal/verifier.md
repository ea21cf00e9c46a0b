# An exact verifier without memory per trace

## Problem
`gen --verify` must check exact counts and exact stored content for 540 million traces a bucket, under faults, from
client machines that share no disk. What a trace becomes (bucket, shape, late spans) depends on the arrival times of the
several requests that carry it, and any trace may turn out to be a representative minutes later.

## Options
| Option | Cost per bucket at Finchline's peak (calculated) | Verdict |
|---|---|---|
| Keep every trace's outcome | 540M x 16 bytes or more = 8.6 GB | Grows with the traces |
| Count online, keep only unusual traces | Small, until an overload tears millions of traces | Cannot check `window_start` or link reach of an ordinary trace, and uses CPU while the load runs |
| Make batching a pure function of the seed, keep one arrival time per request, replay afterwards | 7M requests x 4 bytes = 28 MB over all shards | Chosen; the only one built |

Batching runs in virtual time, which an open-loop generator needs anyway. A trace ID is an invertible function of the
trace's number, so a stored trace is regenerated from its ID and compared field for field.

## Unknown outcomes
The first idea was "saved between send and failure, or not at all". That is unsound: a paused node reads the request
from its socket after the client has given up. The interval therefore extends by `--max-save-delay`. Its ends come from
the arrival times of neighbouring acknowledgements, not from the client's wall clock, so clock skew tests do not
affect it.

For a trace with such a delivery, the verifier cuts time at every point where anything changes and lists the possible
span sets for each piece. Each possibility raises a flow's upper bound; the lower bound rises only if all candidates for
the first window agree. A prompt retry leaves a trace unambiguous unless it is near a bucket boundary. A property test
checks that the enumeration includes the exact outcome of every execution.

## What went wrong
The tests run a direct in-memory implementation of the specification in virtual time: correct with 20% unknown outcomes,
and with 33 injected defects.
- The first version reported the correct server as wrong in 2 of 6 seeds. A delayed copy opened a second window of the
  representative's trace ID, a link brought that window into the same group, and the record showed the union of both.
  The shape now comes from the window at `window_start`, and such a record may have several possible shapes.
- Then 3 of 300 seeds failed P3, and the verifier was right: the reference recomputed groups on each read, and a link's
  nearest window changed when a nearer one opened later. A server must keep a member once it is readable.

## Cost of generating
One core of a shared AMD EPYC, 512-span requests, without the network. Scheduling and encoding from pre-encoded
templates took 297 ns a span; producing 8 hexadecimal digits per 64-bit operation instead of one made it 242.
With loopback gRPC to a discarding server, on the same machine at a load average above 100, the whole client took 1,020
to 1,780 ns a span at 1 million spans/s (1 to 32 Ps), which misses the aim of 500. That profile is flat: encoding 20%,
gRPC framing and writes 18%, scheduling traces 12%, the Go scheduler 12%, garbage collection 9%.

| gzip encoder | Bytes/span | Compress, ns/span | Inflate, ns/span |
|---|---|---|---|
| Go standard library, default level (real clients) | 95.5 | 5,100-6,400 | 1,160-1,480 |
| klauspost level 1 | 103.1 | 1,540-1,590 | 1,120-1,400 |
| klauspost level 2 (chosen) | 100.5 | 1,290-1,470 | 1,340 |
| klauspost level 5 | 98.1 | 2,670-2,850 | 1,200-1,700 |

Not built: a deflate encoder that takes its matches from the templates, or stored blocks for the random bytes. Stored
blocks would make inflation unrealistically cheap. The encoder is not needed, because a small cloud machine's network
(45-94 MB/s) is full at 0.5 to 0.9 million gzip spans/s, which level 2 produces on one or two cores.
