# An SDK stayed on a silent node, and its torn traces were announced

**Found by** an independent test of the clients (`silent_node_tears_sdk_traces`).

**How it showed.** The JavaScript SDK exported to a node that was paused. From the end of that node's lease on, the root-only rest of its
traces was stored without `may_be_partial`, and announced as a new flow.

**Cause.** The marks ended with the lease, on the assumption that the node had then closed its connections. A paused or unreachable
machine cannot, and the SDK has no keepalive.

**Fix.** The metadata keeps a *silence* for each process that ends without an orderly stop, until a probe shows that its machine answers.
Near a silence, a record that would announce its flow is marked if some stored flow contains all of its spans and more. Two wider rules were
rejected. Marking everything hides all new flows. So does marking the neighbours of the node's services, because behind gateways each node
receives every service.

**Tests.** `TestFragmentsAreMarkedWhileClientsMayWaitForASilentNode` failed without the fix. `TestEveryTraceThatHasLostSpansIsAFragment`
covers the comparison, and `TestKilledProcessHidesNoFlowAfterItsLease` the probe.

Independent attempts to break the first version found these:

| Find | Fix | Test that failed without it |
|---|---|---|
| A replacement under the same DNS name ended the silence (`replaced_node_ends_silence`). | The leader resolves the name once, and stores the IP address. | `TestReplacementUnderTheSameNameDoesNotEndASilence` |
| A torn repeat gave a fragment an external parent, without the search (`torn_repeat_announced_in_silence`). | That path searches too. | `TestTornRepeatAnnouncesNoFlowDuringASilence` |
| A truncated flow hid all flows that shared a label (`truncated_flow_hides_new_flows`). | It counts only for flows with its root, or none. | `TestTruncatedFlowHidesNoFlowOfAnotherRootDuringASilence` |
| An orphan that the whole flow's shape omits was missed (`fragment_outside_shape_announced`). | A truncated shape counts for all flows without a root, and an ignored orphan is always marked. | `TestIdentityRulesDecideWhatMayBeAFragmentDuringASilence` |
| The first fix for that judged by one representative's ignored spans. It hid unrelated flows (`stored_loop_hides_external_flows`) and missed torn loops (`torn_loop_announced_in_silence`). | The identity rules decide. | The same |
| The filter lacked a flow that a repeat had announced (`part_filter_misses_announced_repeat`). | It has all flows. | `TestFlowThatARepeatAnnouncesDuringASilenceHasFragments` |
| A rule missed an orphan's truncated name (`long_ignored_orphan_announced`). | Such a name counts as ignored. | `TestOrphanWithATruncatedNameMayMatchAnyRule` |
| A torn loop had the same parts as its whole flow (`rearranged_loop_announced`). | Their structures are compared. | `TestMergedSiblingsThatLostDifferentSpansAreAFragment` |
| With 40,000 flows, scans used up their time, and 7% of unrelated flows were marked (`fragment_search_exhausts_budget`). | A Bloom filter of spans and calls rules most flows out. | Only the script |

**Cost.** While a machine is silent, a real new flow that is part of a stored one is announced later, and each shard keeps a filter of 256 KiB.
A new flow that passes it causes a scan of that shard's flows. Those scans get at most a quarter of a worker's time. Nothing changes in a healthy cluster.

Later entries cover [pauses of over 18 minutes](long-pauses.md) and [whole flows that are not stored yet](early-fragments.md).
