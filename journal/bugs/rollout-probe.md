# `/rolloutz` waited for a down node, and ignored closed ports

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| An independent tester (`rolloutz_waits_for_down_node`) | A restarted node stayed at 503 while another was down. | The probe exempted only groups without a live majority, but a restarted replica needs an answer from every member. | It also exempts a voter that is not validated while a member of its group is silent. | `TestRolloutProbeIgnoresReplicasThatNeedADownNode` |
| An independent tester (`rolloutz_still_waits_for_down_node`) | A later node of the same rollout stayed at 503. | It was to replace the down node in a group that an earlier restart had blocked, so no leader added it. | The probe pings the voters of groups with a silent voter, and exempts a group unless most voters are validated and not silent. | `TestRolloutProbeIgnoresAdditionsToGroupsThatNeedADownNode` |
| The developer of the evictions | An evicted or cut-off node stayed at 200, so Kubernetes routed clients to closed ports. | Leases and evictions were added after the probe. | It fails while the node is marked down, has no lease or has closed ports. `/readyz` also missed ports that could not be opened again. | `TestRolloutProbeFailsWhileANodeIsCutOffOrEvicted` |

**Costs.** While a node is down, the probe no longer holds a rollout back, and each restart blocks more of that node's groups until it
returns. To replace disks, wait for `status`. Without a metadata quorum, all pods become unready after 12 s, when their ports close.
Until it first passes, a probe pings up to all voters of the groups that the node shares with a down node, which can take 1 s.
