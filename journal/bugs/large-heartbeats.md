# An evicted node on a slow link was reported as down

`TestMachineWithAFaultyLinkLosesItsWorkUntilItRecovers/low_bandwidth` failed intermittently. The node was evicted, but `status` names a fault
only while the node's last heartbeat is at most 3 s old, and otherwise advises a restart or `declare-lost`.

The first guess, that format 6 had enlarged heartbeats or deltas, was wrong. 43a59d3 sends the same 5.5 KB and failed 1 of 36 runs in the same way.
About 4.7 KB were the entries of 85 partitions and 170 checkpoints, nearly all equal except for the partition. At 4,000 bytes/s a heartbeat took 1.4 s of its
2 s timeout. Pings waited behind it, so the node took detours, which reset its connections, and retried at nodes that were not the leader.

From format 6 on, a heartbeat has each distinct entry once, with its partitions. Five runs each:

| Build | Heartbeat | Gaps over 3 s between heartbeats | Longest |
|---|---|---|---|
| 43a59d3 | 5.5 KB | 9 | 6.0 s |
| Before the change | 5.5 KB | 15 | 5.8 s |
| Grouped | 1.0 KB | 0 | under 2 s |

On a link that cannot carry even these heartbeats in time, `status` still calls the node down.
