# Members that were stopped but not removed were counted wrongly

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| With one of four nodes drained and stopped, a faulty node was not evicted, and the cluster refused all spans (`down_member_blocks_eviction`). | The majority for an eviction counted members that hold nothing. So did those for overload and slow disks. | All three omit the failed members that vote in no Raft group. |
| `status` was `OK` while a drained node was down (`drained_node_down_status_ok`). | The state `drained` hid it. | `status` names the node, and is `DEGRADED`. |
| `node remove` left two nodes (`remove_leaves_two_nodes`). | Only `node drain` counted the others. | The removal is refused. |

**Tests.** `TestStoppedDrainedNodeIsReportedAndPreventsNoEviction` and `TestRemovalThatLeavesTwoNodesIsRefused` failed without the fixes. The three scripts pass.

**Cost.** `status --wait` no longer returns between the stop of a drained node and its removal.
