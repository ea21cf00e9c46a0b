# Thresholds that differ from the second release's documentation

**Found by** a review that compared that documentation with the code. A tester had also seen no pacing with a stalled pipeline.
Nothing was changed then, and each test was an expected failure. The first four have [since been resolved](../zone-loss.md#pacing-and-refusal).

| Documented | Today | Why it stays | Test |
|---|---|---|---|
| Pacing starts at a lag of 10 s. | Not without recent decisions, as in that release. | The only possible limit is the minimum, which would refuse healthy traffic in a failover. | `TestStallWithoutEarlierDecisionsIsPaced` |
| It allows each node 10,000 spans/s. | Less above 100 nodes. | The lag of 1,000 nodes [reached 119 s](evaded-limits.md). | `TestPacingOfAThousandNodesKeepsTheMinimumRateOfEach` |
| Everything is refused only above a lag of 60 s. | Earlier with a window above 30 s. | [The deadline](window-and-deadline.md) needs it. | `TestLongWindowRefusesNothingBelowALagOfAMinute` |
| Everything is refused only at assembly's memory budget. | From half of it at the earliest. | A takeover would exceed the budget. | `TestAssemblyAcceptsSpansUpToItsBudget` |
| An OTLP port allows 32,768 connections. | At most a quarter of the file descriptors. | A node without a free descriptor exits. | `TestPortKeepsAConnectionLimitOfHalfOfTheDescriptors` |

The same tester saw pacing start at a decision lag of 25 s. That metric includes the normal delay of 9 s, so the threshold is 19 s.
The run was not repeated. A fixed service limit lets bursts and backlogs pass, but holds the average rate.
