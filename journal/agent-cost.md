# The cost of an agent's calls

**Problem.** At 32 spans a request a call costs both sides more than its spans do. The agent also had 40 MB of RSS, against a target of 25. All figures are from a busy machine.

## The client

grpc-go has a write buffer and three goroutines for each connection, and cannot tell whether a failed call was sent. `grpcclient` has 570 lines. Both agents ran at the same time, once,
at 670 spans/s. The new one also had the node's new gRPC server as its receiver, so the gain is that of both.

| µs a span: generated; captured | grpc-go | `grpcclient` |
|---|---|---|
| 512 a request | 3.3; 3.8 | 2.6; 3.0 |
| 32 a request | 26; 28 | 17; 18 |

At 32 a request the profile is flat: 28% encoding, 22% system calls, 10% scheduling. Most of it is cold caches.

## Merging

| Question | Options | Choice |
|---|---|---|
| The message | Several frames in an envelope, or one frame of the concatenated requests | One frame, so that the node also appends once. The agent encodes twice. |
| A limited service | Refuse the whole call, parse the reason, or name the services in a header | The header. A refusal delays the others, and the reason of a shared quota names no service. |
| An SDK that is behind | Recognize a full batch, or wait no longer than the process was idle | The idle time. The agent does not know an SDK's batch size. |

A wait of 30 ms gives 1.5 requests a call at 16 requests/s, so merging pays only on busy hosts. Three clusters ran at the same time, once, verified, at 40,000 spans/s in requests of 32. At that rate
their fixed costs dominate, so the run does not test the target of three times.

| | Spans per server CPU-second | p50; p99, ms |
|---|---|---|
| 43a59d3, zstd | 86,000 | 37; 112 |
| Agents with one process | 93,000 | 34; 89 |
| Agents with 16 processes | 98,000 | 54; 122 |

At 90,000 spans/s, the first and the last gave 166,000 and 204,000, with a p99 of 210 and 179 ms. Three runs at 200,000 spans/s gave no figure, because the machine lost up to half of its time to the hypervisor.

## Memory

| At 670 spans/s | RSS, MB | Anonymous |
|---|---|---|
| Before | 40 to 42 | 12 to 13 |
| Releasing the heap and the executable's pages after the start | 31 to 33 | 11 to 13 |
| **Also `GOGC=50`** | **30 to 32** | 10 to 11 |
| `GOGC=25` instead, for 20% more CPU time | 30 to 31 | 10 to 11 |
| A binary with only the agent, without the release | 28 to 29 | 8 to 9 |

The live heap is under 3 MB. The rest is pages of the executable, which the kernel maps 64 kB at a time: 12 MB are the runtime's tables. Unmapped pages stay in the
page cache until the host needs them, so most of the gain is in the accounting. A second binary would miss the target too.

## With the Go SDK, and saturated

A request costs about 300 µs whatever its size, on a virtual machine whose caches are cold at each wake-up. `strace` shows two wake-ups and two writes, which is the floor, and five reads and
four polls. A stopped timer can add a wake-up. No function of the agent has over 2% of its own. At 512 spans, zstd is 17%, the scan 8% and system calls 23%.

| Saturated, with captured spans | Share |
|---|---|
| zstd; the scan; masking | 21%; 21%; 11% |
| Reading requests, without allocation | 13% |
| New buffers and their collection | 12% |

The pool kept 8 MiB of free buffers, less than the requests in flight. With 32 MiB, in one run side by side on a busy machine, a captured span took 2,034 ns instead of 2,475, and a generated one
1,057 instead of 1,211, for 10 and 2 MB more RSS. The next step would be references to repeated literals, which would spare both zstd and masking, but changes the format. It was not built.

A captured span has 46 bytes in an agent's first 45 s, and 44 when saturated, probably because templates are then learned and defined. Unmapping the executable periodically would lower the RSS
and free no memory, so it was not built. [Benchmarks](../docs/benchmarks.md#the-agent) has the table. Its saturated Collector is omitted, because the script counts only what that has exported.
