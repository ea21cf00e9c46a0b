# A faulty link between two zones stopped the cluster

**Found by** an independent tester, in a recorded history with six nodes, three zones and TLS.

**How it showed.** Packets above 1,400 bytes were dropped between two zones. Nothing was stored for 139 s, and the nodes refused 19,290 requests.

**Causes.**

- Every new TLS handshake timed out, while an old control connection answered pings. Such a peer was neither silent nor slow, so only its predecessors probed it.
- A node sought a detour only if exactly one peer failed its probes.
- A detour that had forwarded only a ping preceded one that had passed a probe, although it could cross the same link.
- With a throttled link, a ping ended each detour as soon as that had taken the load, and a node whose heartbeats timed out probed nobody.

**Fix.** A dial timeout makes a peer a suspect. Every peer that fails twice gets a detour, unless the faults outnumber the peers that pass. A zone counts as
one fault, and one peer outside it is probed too. Intermediaries are probed concurrently, and one that passes has precedence. While decisions lag,
a node also probes its unprobed detours and the rest of a detoured peer's zone. It probes a route after its detour has ended, and the leader while heartbeats fail.

**Failed attempt.** Removing the first three causes passed the history, but not the test with a throttled link.

**Tests.** `TestSlowLinkBetweenTwoZonesGetsDetours`, `TestPeerWhoseDialsTimeOutIsSilentAlthoughItAnswersPings`,
`TestDetourAvoidsAnIntermediaryThatForwardsOnlyPings` and `TestDetourLastsUntilTheDirectRoutePassesAProbe` fail without the fix.

The history passes with six and nine nodes. Another tester's script without TLS, `zone_link_fault_stops_cluster`, passes 6 of 6 runs.

**Cost.** One probe of 32 KiB after each detour, and up to five more probes a round during a fault. The metadata nodes of the third zone carry
all calls between the other two, and the probes of each pair. That was tried with at most nine nodes.

## Nodes were still marked down

With 500 bytes a second between two zones, `TestSlowLinkBetweenTwoZonesTakesNoNodeDown` showed four more causes. The runs had six or nine simulated nodes, and each row includes the earlier ones.

| Cause | Change | Runs with a node down or evicted |
|---|---|---|
| The first intermediary was behind the same link, which passes pings | Those in a third zone go first | 6 of 9 |
| Finding the detour of each pair takes about as long as the eviction's 8 s | A report does not count while other pairs avoid the same link | 3 of 15 |
| A direct ping ended the detour for the 4 s of the probes that restored it | The detour lasts through them | 3 of 24 |
| The leader's route was probed only after 3 s without contact, when the node was already down | The heartbeat after a failed one takes the detour | 0 of 24, all with nine nodes |

The lag that rose about twice a minute matches the 30 s after which a writer tried its follower behind the link again. A member with a detour now gets no new stream. The simulated lag still reaches 12 s once,
until the first streams across the link are sealed.

**Open.** Only about eight nodes at a time take a detour after a failed heartbeat, to spare an overloaded leader. In a large cluster, others can still be marked down briefly if the link passes pings but no heartbeats.
