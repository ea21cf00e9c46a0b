# One machine that sent heartbeats stopped the cluster

Independent testers found the first eight on real processes, and the simulation the last.

| Bug | How it showed | Cause |
|---|---|---|
| `inbound_partition_stops_cluster` | A firewall before one peer port: nothing was sealed, and every node refused spans. | Liveness rested on the node's own calls. The stall was attributed to its callers. |
| `slow_link_stops_cluster` | The same, with a link of 8 kB/s. | The same. A leader also had to hand over itself, for which a follower needs its whole log. |
| `crash_loop_stops_cluster` | The same, with a restart every 2 s. | Each registration reset every timer. |
| `slow_reads_miss_deadline` | 250 ms for each read and fsync: sealing was over 135 s late. | Reads were not measured. All shards waited for that disk, which counted as overload. |
| `stale_tls_leader_blocks_joins` | No node could rejoin a leader with an expired certificate. | Its open connections kept it the leader. |
| `blocked_log_stops_cluster` | A full log pipe on the metadata leader stopped all decisions. | The control step logged synchronously while it held the heartbeats' mutex. |
| `one_node_latency_stops_cluster` | With 450 ms of latency at one node, the lag grew until every node refused spans. | Only a full stop counted as a stall. |
| `flapping_node_suppresses_new_flows` | With 1.1 s of latency at one node, every record was `may_be_partial`. | Each heartbeat made the node live, although no response reached it, and each timeout marked another lease. |
| Simulation seeds 8 and 77 | A node closed its OTLP ports 12 s after its disk had recovered. | A slow disk kept a node down for 30 s more, which exceeds its lease. |

## Fix

The leader [evicts](../../docs/cluster.md#evictions) a faulty node: it marks the node down, and records why in the metadata, so that neither
a restart nor a new leader undoes it. The evidence is the peers' probes, the count of crashes and silences, and the node's own report of its disk and
certificate. Followers depose a leader that is down and does not hand over. The log goes through a bounded queue.
A heartbeat makes a node live only if its version shows that responses reach it.

The first version evicted a node for a slow disk when 64 nodes saturated one core. The measured latency includes waiting for a processor, so
nodes now report that delay too, and the median needs the reports of half of the members.

Considered and not built:

- Attributing stalls more exactly. Every stage waits for every node, so progress alone does not show which one is at fault.
- Constant probes. They would cost idle CPU time, and could evict a node that delays nothing.
- Closing connections when a certificate expires. A cluster whose certificates expire together would stop at once, and of three nodes, a restarted
  one needs the faulty node's vote.

## Cost

An eviction marks about 15 s of records `may_be_partial`, like a crash. While decisions lag, each node exchanges up to 192 KiB with its
successors every 2 s. A node that has crashed three times in a row accepts spans 10 s later. Log lines can be dropped.

## Tests

These failed without the fix: `TestMachineWithAFaultyLinkLosesItsWorkUntilItRecovers`, `TestFollowersDeposeADownLeaderWhoseLogDoesNotArrive`,
`TestCrashLoopKeepsMemberDownUntilAProcessSurvives`, `TestSlowReadsEvictOnlyOnceDecisionsAreBehind`,
`TestInvalidCertificateCostsTheLeadershipEvenIfTheMemberIsNeeded`, `TestFullStandardErrorDoesNotBlockTheLogger`,
`TestMemberThatGetsNoResponsesStaysDown`, `TestFlappingMemberStopsMarkingRecords` and
`TestNodeAcceptsSpansSoonAfterItsDiskRecovers`. `TestCommonCausesAndSingleReportsEvictNobody` covers the opposite mistake.
All eight scripts passed, with one run each.

## Bugs in the fix

Another independent tester found these.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `probation_outlasts_second_failure` | Two running nodes of three refused spans for 18 s. | A node in probation counted towards the majority, but stayed down. | No eviction leaves less than a majority up. | `TestProbationEndsWhenTheMajorityNeedsTheMember` |
| `renewal_evicts_valid_node` | Renewing every expired certificate at once evicted a node. | A probation could start an eviction. | It only extends one. A faulty node that stayed up counts as healthy after 5 s. | `TestRenewalOnAllMembersEvictsNobody` |
| `throttled_link_passes_probes`, `latency_below_probe_limit_stops_cluster` | With 40 kB/s or a round trip of 460 ms at one node, every node refused spans. | A probe required less than the work. | Stricter probes once decisions are behind, and for an evicted node. | `TestLinkThatIsOnlyTooSlowForTheWorkCausesALastingEviction` |

Cost: a strict probe transfers eight times as much, and an evicted node stays down until it passes one. The required bandwidth is still a
constant, which does not grow with the load.

`TestMachineWithAFaultyLinkLosesItsWorkUntilItRecovers` failed in 8 of 40 runs with a low bandwidth. When the node's heartbeats timed out just
before its eviction, its peers stopped probing it, and the eviction came 40 s late. They now continue for 16 s, and 40 of 40 runs passed.
