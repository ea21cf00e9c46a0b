# Dividing agents over the nodes

**Problem.** Agents chose nodes at random, so a node that had lost 38% of its CPU time kept its share and [set the p99](where-the-time-goes.md). After a failure
all of a node's agents returned to its zone at once: with three nodes a zone at 70%, that is 105%. Each agent also probed twice in 9 s, and reconnected twice in 135 s.

## Choices

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| Who decides | Each agent, from its own latencies; or the nodes | The nodes. A quiet host has a sample every 2 s, and would need probes to compare. A header on the acknowledgement costs nothing while the load is even. |
| The signal | CPU time, or span rate and latency | The latter. Background work fills idle CPU time, and steal time, quotas and slow disks all show in the latency. |
| Stale loads | The best of two, or a rate of leaving in proportion to the excess | The rate, with a time constant of three times the loads' age. `balance_test.go` has the model. |
| After a failure | A new node of the zone, or the standby | The standby. The agents return over 30 s, while their zone is not slow. |
| A fleet that connects at once | A limit on concurrent handshakes, or on their rate | The rate. A slow client would hold a slot. |

## Faults

`bench/failover`, on a busy machine: nine nodes with 0.1 cores each, 300 agents and 220,000 spans/s, which used about 70% of that CPU time. Without a fault, the p99 of a
second was 55 to 300 ms, because the limit stops a node for a whole burst of work. Each row is one run. No export failed, and the verified runs had no violation.

| Fault | p99; slowest, ms | Second copies | Verified |
|---|---|---|---|
| Killed | 259; 375 | 0.4% | Yes |
| Paused | 165; 438 | 0.4% | Yes |
| Cut off | 451; 733 | 2.2% | Yes |
| Slowed tenfold | 160; 367 | 0.4% | Yes |
| Without a third of its CPU time. It kept 21 of 31 agents. | 195; 375 | 0.1% | No |
| A zone killed, at 170,000 spans/s | 203; 358 | 0.3% | No |
| A zone paused, at 180,000 spans/s and 0.12 cores: two zones | 291 and 334; 434 and 459 | 1.3% | No |
| All nine restarted within 13 s | **2,490; 4,293** | 9.1% | Yes |
| All nine restarted, 7 s apart, at 200,000 spans/s | 214; 512 | 0.3% | No |

In the fast restart the last nodes had 100 agents each, while the restarted ones were still empty. At 1.3 to 4 times the throughput, with 0.06 cores, second copies
were 0.1%. There were 1.8 attempts for each export, since refusals are retried. At about 20 times, refusing took about a quarter of the nodes' time, and their throughput collapsed.

## Connecting

| Fleet, with TLS and one endpoint | Before | After |
|---|---|---|
| 2,000 agents; three nodes on two cores | Not connected after 15 s | Primaries in 4 s, and all in 7 s |
| 8,000 agents; the endpoint has one core | Not run | All in 50 s, as far as the ports' limit of 5,000 allowed. A connected client had a p99 of 251 ms, and no failure. |

A handshake costs a node about 1 ms, and an idle connection 14 kB of heap. Probes fell from 2 in 9 s to 2 in 90 s.

## What failed

- Leaving a node whenever the standby won a race moved half of the agents to other zones in a slow second of the whole cluster. The repeat must now be four times as fast.
- That did not suffice when the nodes stalled in turn: 14% of the requests were copied, and the cluster stayed overloaded. The time after which a request is slow now follows the recent latency.
- The round trip came from the connection's own probes. On a slow node the only one took 1.4 s, so the repeat came after 3.1 s.
- With a zone paused, one other node committed nothing for over 6 s, in one run of three. A round now has a third attempt, and a dial tries the failed zone last. The node's cause was not isolated.
- A node that was slow for a second after its restart lost its capacity for a minute. The capacity now falls no faster than its health.
- Paced handshakes alone collapsed with 8,000 agents: the kernel's queue was longer than the dial timeout. The node now skips connections that their clients have closed.
