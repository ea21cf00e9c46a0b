# Partial partitions

## Problem

A machine that is cut off from only some members keeps its heartbeats and its Raft quorums. Its peers stall in its place:
they cannot report to its shards, or look traces up in its partitions. The stall detector cannot tell which end is at fault.

## Options

| Option | Outcome |
|---|---|
| Every member pings every other while decisions are behind, and the leader suspends the one that two cannot reach | The previous design. Quadratic, so limited to 16 members, and it needed up to 17 s if the machine led the metadata group. Removed. |
| Report only the calls that fail, and suspend their common end | Not built. It scales, but still moves work, and still needs a case for a metadata leader that never gets the reports. |
| Forward calls through random members | Not built. A machine that reaches few members is rarely found, and yet stays up. |
| Forward calls through the nodes of the metadata group | Chosen. With one failed machine they are sufficient: it reaches one of them, or else it sends no heartbeat and is marked down. No work has to move. |

From 51 members on, a node's first three followers [replace](zone-loss.md#1008-nodes) the metadata nodes.

Appends are not forwarded. Otherwise both streams of a writer could depend on one other node.

## Results

`-faults partial-partition` fails a seed on any refusal, or on a lag above 18 s from the partition's 30th second on. That
is stricter than the [earlier biased runs](simulation.md), which counted only refusals. Lags are each seed's highest.

| Nodes | Before | With detours |
|---|---|---|
| 3 to 6 | 7 of 40 failed | 0 of 40; median 3.5 s, maximum 13 s |
| 20 | 5 of 10 failed | 0 of 10; median 4.2 s, maximum 13 s |
| 130 | Not run | 0 of 3; 18 to 21 s |
| 400 | Not run | 0 of 1; 17 s |

Some seeds of the first row blocked no route. Every seed now blocks one, and 50 more such seeds passed.

## Costs

- One metadata node carries the machine's detoured traffic. That was not measured under load.
- On saturated cores, a forwarded ping sometimes overtakes the direct one. The false detour fails the calls in flight,
  and ends at the next direct response. At first all three nodes were pinged at once, which added to the leader's load
  just then. They are now tried in turn, the leader last.
- A route that passes pings and drops large frames is left to the stall detector.
