# Latency and shared suspensions backdated arrivals

**Found by** independent testers: the first in a [recorded history](../promise-checks.md), the second from reading. Each test failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With 50 ms of latency each way, arrival times preceded their requests. | A node took the leader's reading for the time at which it received it. | After eight heartbeats, it adds half of its shortest round trip, from 5 to 100 ms. | `TestClockOfADistantNodeIsNotBehind` |
| Two of three nodes that were suspended together kept their early time. | Each confirmed the other, so the lower median of their lags was zero. | A ping says whether its node has an unexamined gain. Such answers count only if there is no other, and no live member is silent. | `TestNodesThatAreSuspendedTogetherDoNotConfirmEachOthersTime` |

The round trip is the shortest in the life of the process. With a recent one, a congested link toward the leader would put the clock ahead.
The recorded history was not repeated. A later tester showed the second bug on processes (`suspended_nodes_confirm_each_other`). That script passes
with two of six nodes suspended, and with two of three for 2 s and for 20 s.

**Costs.** A node whose latency is all toward the leader from its start is now up to 100 ms ahead. If all wall clocks step while a member is silent and
not yet marked down, requests wait or are refused until it is. `TestStepOfAllWallClocksCausesNoRefusal` covers the other cases.

A later tester measured that cost on three processes. With the leader paused and a step of 1 s on the other two, requests to those waited 2.3 s and
got a retryable 503, for up to 9 s. Before the fix they succeeded. The cost stays, because the two nodes observe exactly the same after a shared
suspension of 1 s whose network resumes late: both have the gain, they agree with each other, and the third is silent. Ignoring the gain would
backdate arrivals after a suspension. Adding it would, after a step, close windows early and count timely spans as late.
`TestRefusalAfterAStepOfWallClocksEndsWhileTheLeaderStaysPaused` checks that the refusals end.

## Latency in one direction

Round trips cannot show how latency is divided between the directions, but the shortest one bounds the clock's error. A request now waits for that
bound before it gets its arrival time, and its response is sent at least as long after that. `TestLatencyInOneDirectionBackdatesNoArrival` was expected to fail.

**Cost.** None if a node has had a round trip below 10 ms to a leader. Otherwise a request takes half to all of that round trip longer, and up to
twice that above 200 ms or in the first eight heartbeats.

**Open.** Latency that begins later is not in that bound, and a slew can use it up (`TestLatencyThatBeginsAfterTheStartBackdatesNoArrivalDuringASlew`).
A bound from recent round trips was not built: one slow leader would then delay every request on every healthy node.

## Open: a suspension of both clocks

Nothing on the machine shows it, so a node would have to ask others before each arrival. The follower's response is too late, as the block is then logged.
A prototype pinged three live members for each request, and advanced the clock to the first answer. `TestSuspensionOfBothClocksBackdatesNoArrival` then
showed no early arrival, but two further experiments failed:

| Fault | Result of the prototype |
|---|---|
| Both clocks of the first member to answer jump by an hour. | A healthy node's arrival was an hour ahead. Without the prototype it is correct. |
| That member was suspended too. | The arrival was still 497 ms early. |

One answer cannot tell a node's own suspension from the other's jump. Every request would need a majority of all machines, so it was not kept, and
the test is still expected to fail. That variant was not built or measured.
