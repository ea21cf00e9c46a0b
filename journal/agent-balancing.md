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

## Rolling restarts

A stopped node's agents stayed with their standbys for 30 s, and a restarted node gained agents with a time constant of 10 s. So nine restarts in 13 s left the last nodes with
three times their share.

| Option | Outcome |
|---|---|
| A shorter time constant | Not built. It must be several times the age of the loads, or the nodes overshoot. |
| Sending displaced agents to the emptiest node | Not built. That node has just started, and the stopping node's view of it is a second old. |
| **Each agent returns to its own node** | Chosen. It needs no information, and keeps the division that was right before. Polls at an eighth of the downtime so far are about 50 in 2 minutes. |

`bench/agent-faults.sh` on a quiet 32-vCPU machine, with nine nodes of 0.2 cores and 300 agents. A closed loop gave 1,785,000 spans/s. Each cell has the slowest export of each run, in
seconds, and none failed unless it says so. Every run that completed was verified, without a violation.

| Fault | 531,000 spans/s (30%) | 1,250,000 spans/s (70%; 74 to 89% of the CPU time) |
|---|---|---|
| Killed | 0.30, 0.28 | **1.00, 1.11, 1.27** |
| Paused | 0.38, 0.39 | **1.04, 1.03, 1.25** |
| Slowed tenfold | 0.37, 0.43 | **1.49**, 0.70, 0.71 |
| Nine restarts, each right after `/readyz` | 0.44, 0.39 | **2.9; 7.6 with 20 failures; 18 with 4,134** |
| Sixteen default SDKs at 1,000 spans/s | None dropped | None dropped, except in the last two restarts |

At 70%, eight nodes have 83 to 100% of their CPU time in use before any takeover or catching up, and restarts without a pause keep one node missing throughout. The agents cannot
hide that overload. The limiter also stops a node for 0.4 s after any burst of 0.1 CPU-seconds.

A third run at 531,000 spans/s collapsed under all four faults, with exports of 11 to 23 s, and its restarts did not finish. It was the first full load on a new virtual machine, whose saturated throughput was half of
that in the later runs. I suspect the host's page faults, and touched the memory before the later runs. The first calibration was also too low, because 100 concurrent requests limited it.
Two restarts that also waited for `status --wait` ran on a busier machine, where 1,250,000 spans/s took 98% of the CPU time. They did not finish in 65 s, had exports of 12 and 17 s, and show nothing about 70%.
An earlier version of the limiter could leave a restarted node without a limit.

## Faults at 70%, again

The slow exports of the last table had two causes, one of them in the benchmark. These runs had five cores of a busy 32-vCPU machine, and a raised scheduling priority.

| Evidence | Cause | Change | Its own gain, in single unverified runs |
|---|---|---|---|
| Exports took 0.9 to 1.2 s without a fault, when the first windows closed. | A node had 0.2 cores but three processors. It saw idle ones, so [background work](scheduling.md) did not yield, and used up the CPU limit. | The benchmark sets `GOMAXPROCS=1`. | Restarts paced by `/readyz`: 3.5 s at 1,000,000 spans/s before, and 1.6 s at 1,100,000 after |
| With restarts paced by `/rolloutz`, the decision lag grew by a second each second, to 47 s. | The probe passed after 1 to 7 s, before the node's replay had ended. No checkpoint advanced, so each restart replayed more. | The probe also waits for the node's partitions, which takes about 12 s. | The highest lag fell to 10 and 15 s, and the slowest export from 0.70 to 0.46 and 0.51 s. |

The probe's wait ends after 30 s, because a down node can block assembly, and the rollout must then continue. The chart's `minReadySeconds` has the same purpose, but evictions and some versions of Kubernetes ignore it.

A closed loop then gave 1,725,000 spans/s. All runs at 70% of that were verified, without a violation. The nodes used 59 to 74% of their CPU time before the fault, and all of it for 10 s or more in a takeover.

| Fault | Slowest export of each run, s | Failed exports; spans that four default SDKs dropped |
|---|---|---|
| Killed | 0.72, 0.38 | None |
| Paused | 0.46, 0.68 | None |
| Slowed tenfold | 0.37, **1.51, 2.13, 6.39** | None |
| Cut off, with nftables | **9.8**, 0.36, 0.36 | **359**; none in the first run |
| Nine restarts, paced by `status --wait` | 0.50 | None |
| Paced by `/rolloutz`. The first run ended after seven. | 0.46, 0.51 | None |
| Paced by `/readyz`, in 10 to 15 s | **1.45, 13.7** | **1,989; 3,524** in the second run |

- The failed partition had a slowest export of 0.38 s in its first 24 s. The benchmark's own process then stalled repeatedly for up to 0.56 s, which also keeps the nodes stopped. I did not find out why, and cannot exclude an overload as the cause.
- **A slowed node is still open.** Its agents leave it at once, but it stays a member, and the decision lag grows to 25 or 30 s. From 20 to 27 s after the fault, latency then rises steadily on all nodes, although they have CPU time left. In the last two runs the throughput fell to 70 or 80% of the load, which fits [pacing](../docs/overload.md#pacing). The node's work should move before pacing begins. I first suspected the hedge delay of its writers. Only `bench/agent-faults.sh slow` shows this.
- Three unverified runs at 1,200,000 spans/s and one of `status --wait`, with only two cores for the generator and a load average of 60 to 90, collapsed too, with exports of 7 to 26 s. A pause had 1.7 s. Restarts paced by `/readyz` at 1,300,000 had 18 s, and a run beside a compilation on the same cores 4.3 s.
- At three times the capacity, repeats added 1.8% to the requests. Five cores did not suffice to offer all of that load.

| Option, not built | Reason |
|---|---|
| `/readyz` waits for the partitions | Load balancers and `up` use it, and a node that replays accepts spans. It is a [known issue](../docs/known-issues.md) instead. |
| SIGTERM waits while another node takes over | It would pace any script, but delay every stop that is meant to be quick. |
| Agents return to a node that has stalled once | One stall of 0.3 s costs a node most of its agents for 30 s, which is how they gather in the fast restarts. A node with a slow disk answers probes, so they would also keep returning to that. |

## Two failed nodes

A node counted as silent only while the other one responded. If the standby and then the primary went silent, requests waited 5 s for the probes' timeout, as in one simulation seed. Now the agent dials a third node when neither has responded for two thirds of
a request's slow duration, at most once in 10 s, and a third attempt need not wait for one of the others to end. In virtual time every request then takes under 1 s.

## A cluster that refuses

On 48 machines, 40,000 agents sent five to six times their load to a cluster that refused everything, and 30% of the nodes' CPU time went to their handshakes. Each request had its own
retries, and a slot whose node refused dialed another about once a second.

| Change | In the 100 s of `TestClusterThatRefuses...` |
|---|---|
| One backoff for all requests, up to 4 s | About 40 attempts, whether the agent has 200 requests or 5,000 |
| One backoff for the dials that reach refusing nodes, and no refusing node in a topology | 2 dials. On processes, 3 for each agent in the first 4 s, while the nodes' reports were old. |
| No node in a topology during a refusal of the whole cluster, and no dial after such a topology | No dial. This step was not run on processes. |

With 306 agents and nine processes, attempts fell to half of the offered requests, and dials to none after 6 s. At three times the capacity, two runs had 0.95 and 1.01 attempts for each export
instead of 1.8, and under 0.1% repeats. The nodes acknowledged 100 and 119% of the closed loop's rate.

TLS sessions do not resume. The server issues no tickets, so that a right ends with its certificate, and a ticket would help only with the same node.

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
