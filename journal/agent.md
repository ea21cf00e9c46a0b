# The agent

**Problem.** The Collector on each host acknowledged requests that the cluster had not, and kept them in one queue. A limited service blocked
that queue unless the cluster discarded its spans, and the queue and the masking lost data in five further ways. It also cost 68 to 165 µs a
span, and waited 10 s or more for a paused node.

## Choices

| Question | Options | Choice |
|---|---|---|
| Receivers | A second pair, or a shared package; or a second destination in `ingest` | `ingest.Forwarder`. Limits, encodings and messages cannot differ, and a test compares both answers for 11 requests. |
| Validation | Leave it to the node, or scan | Scan. A spool must not acknowledge a malformed request, and the count of invalid spans tells a limit's `partial_success` from any other without parsing text. |
| OTLP addresses | A field of `Member`, or a peer call | The call. Replicas of format version 5 drop an unknown field, so members would have had to register again after the upgrade. |
| The deadline | A check before the append, or within it | Within it, under the lock that assigns the arrival time. A pause can follow any earlier check. |
| A silent node | A fixed timeout, or a comparison with the standby | The comparison, counted in ticks. A timeout of 0.3 s would move every pending request in an overload, on a slow network, and after a pause of the agent. |
| Sharing memory and the spool | Evict the largest service, a fixed quota, or a multiple of the free space | The multiple. A spooled request cannot be evicted, and a quota needs the number of services. |
| Spool layout | Segments with a cursor, or a file for each service of a request | Files. They cost two syncs a request, and more with several services, but need no index, and dropping a service is `unlink` from another process, so the agent needs no administrative port. |
| Compression | zstd (2.7 to 4.8 µs a span in a prototype), or snappy | Snappy. zstd alone would cost as much as the whole agent. The bytes on the wire were not measured. |

## Repeats

A budget of 3% alone left the requests that were pending on a slow node: at 100 requests/s in virtual time, they took up to its 5 s. They may now
overdraw the budget by 64 once the standby has won a race. With 12 agents and three nodes that shared one saturated core, repeats were 2.2% of 97,000 requests.
With that core cut to a third by other processes, they were 1.8% and 1.9% of 42,000.

In the first of those two runs, 22% of the requests ended as `DEADLINE_EXCEEDED`. A retry that starts 250 ms before the deadline is still in the node's
admission queue when it is cancelled. With at least 1.5 s for a retry on an overloaded node, 12% did. The cause of the rest was not examined.

With five nodes and 50,000 spans/s, the slowest export took 442 ms when the primary was paused, 100 ms when it was killed, and 91 ms when it was stopped. Each is one run.

## CPU time

At 670 spans/s, in µs a span. The variants of a run ran at the same time.

| Variant | 512 spans a request | 32 |
|---|---|---|
| Four processors | 5.5 to 5.7 | 37 to 41 |
| With the node's timer slack | 5.1 | 41 |
| Also with the node's `ScaleProcessors`, which samples every 100 ms and keeps two when idle | 8.6 | 43 |
| **One processor** | **4.1 to 4.3** | **28 to 30** |
| One, with the timer slack | 4.2 | 29 |

Saturated with captured spans, one run gave 362,000 spans per CPU-second with masking and 600,000 without.

One processor does not change the saturated cost on one core. Of 36 MB of RSS, 27 MB are pages of the shared executable, whether or not it is
stripped. A smaller RSS needs a binary without the server.

A request of 12 MB took 0.02 to 0.04 s through an agent and three nodes with prose, and 0.43 to 0.57 s with nothing but card numbers, on a busy machine.

## What failed

- `gen --verify` through agents failed in six of eight runs. The generator's `entity.id` has 18 random hex digits, and some end in 13 or more digits that pass
  the Luhn check, as in `txn_ff4111111111111111`. The masker cannot tell that from `cc4111111111111111`. The verifier now permits asterisks in place of exactly such a number.
- The first spool synced only its own directory's parent. A simulated power loss then removed a new path with all of its requests.
