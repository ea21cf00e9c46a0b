# Latency and shared suspensions backdated arrivals

**Found by** independent testers: the first in a [recorded history](promise-checks.md), the second from reading. Each test failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 50 ms of latency each way, arrival times preceded their requests. | A node took the leader's reading for the time at which it received it. | After eight heartbeats, it adds half of its shortest round trip, from 5 to 100 ms. | `TestClockOfADistantNodeIsNotBehind` |
| Two of three nodes that were suspended together kept their early time. | Each confirmed the other, so the lower median of their lags was zero. | A ping says whether its node has an unexamined gain. Such answers count only if there is no other, and no live member is silent. | `TestNodesThatAreSuspendedTogetherDoNotConfirmEachOthersTime` |

The round trip is the shortest in the life of the process. With a recent one, a congested link toward the leader would put the clock ahead.
The recorded history was not repeated. A later tester showed the second bug on processes (`suspended_nodes_confirm_each_other`). That script passes
with two of six nodes suspended, and with two of three for 2 s and for 20 s.

**Costs.** A node whose latency is all toward the leader from its start is now up to 100 ms ahead. If all wall clocks step while a member is silent and
not yet marked down, requests wait or are refused until it is. `TestStepOfAllWallClocksCausesNoRefusal` covers the other cases.

**Open.** Both tests are expected to fail.

| Case | Reason | Test |
|---|---|---|
| The latency from the leader exceeds that estimate. | Round trips cannot show how latency is divided between the directions, and wall clocks are not trusted. | `TestLatencyInOneDirectionBackdatesNoArrival` |
| A suspension stops both clocks. | Nothing on the machine shows it. The follower's response could, but the block is then logged with its arrival time. Asking first would add a round trip to every commit, and was not built. | `TestSuspensionOfBothClocksBackdatesNoArrival` |
