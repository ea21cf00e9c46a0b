# Late spans and rebalancing: existing tail samplers and this design

## The problem

A deduplicator keeps the first trace of each shape. Anything that cuts a trace in two therefore does double damage: the
real flow may be missed, and both halves look like rare flows and are kept. The two common causes are spans that arrive
after the decision, and a change of owner while a trace is open.

## What existing systems do

This is from each system's source and documentation as of January 2027: OpenTelemetry Collector contrib v0.167.0,
Refinery 16d88e16, Elastic APM Server f15c585b and Tempo e206f3b2.

| System | A span after the decision | A change of membership |
|---|---|---|
| Collector `tail_sampling` | Gets the earlier decision while the trace is among the last 50,000. After that it starts a new trace. Longer decision caches exist and are off by default. | The load balancer in front reroutes about 1/N of the IDs at once, so open traces split. At shutdown, partial traces are judged or discarded. |
| Refinery | Gets the earlier decision from 10,000 kept IDs and a million dropped IDs. The dropped IDs are in cuckoo filters, which have false positives. | Version 2 forwarded open traces to the new owner. That needed several fixes, could overload a cluster, and was removed in 3.0. |
| Elastic APM Server | Gets the decision stored on the local disk, for 30 minutes by default. | Spans stay on the server that received them, so nothing moves. There is one unsynced copy, and the decision sees only the root. |
| Tempo (a store) | Goes to another block and is merged at read time. | Spans are in Kafka before they are acknowledged, and consumers read them again. |

At 900,000 traces a second on 32 nodes, 50,000 IDs are under 2 seconds of one node's traffic, and a million are 36
seconds. In the project's baseline runs, killing one of three nodes for 10 s of 90 lost 14.9% of the acknowledged spans
with the Collector and 14.5% with Refinery.

## What flowdedup does instead

- **Memory of trace IDs is bounded by time, not by count.** It lasts `window + lookback` after the ID's last span. A trace
  that never stops sending stays late and does not produce a fragment every few minutes. If the table does not fit,
  admission refuses spans; nothing is evicted.
- **No probabilistic filter decides lateness.** A false positive would discard a whole trace, perhaps the only one of its
  flow. The table uses 72-bit hashes ([assembly-engine.md](assembly-engine.md)).
- **A late span does not follow the decision.** Appending it to a stored trace would make the trace disagree with its
  fingerprint. It is counted by service with its lateness, which tells the operator what window would have been enough.
- **Open traces are never handed over.** Refinery's history suggests that a handover is hard to get right, and a dead
  node cannot perform one anyway. As in Tempo, a durable log precedes assembly, and the new owner reads it again. Windows
  are defined by logged arrival times, so it reaches the same decisions. Planned moves and failures use one code path.

The price is two fsynced copies of every request, and a replay of eleven minutes of summaries for each moved partition.
