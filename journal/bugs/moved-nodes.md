# Silence at an address was taken for a node's absence

**Found by** independent tests of restores, moves and the loss of a zone.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `drill_with_production_seed_splits` | Copies with one production seed took over a paused cluster and truncated its streams. | A timeout at the previous address counted as proof that the original had stopped. | A moved node makes only discovery calls until the leader has marked its predecessor down. Without a leader, it waits if the silent predecessors are a majority. | `TestCopiesWithALeftoverSeedLeavePausedOriginalsAlone`, `TestCopyDoesNotReplaceANodeThatOnlyItCannotReach` |
| `old_backup_drill_joins_production` | A copy from the first release registered in production. | Without a `location` file, an unknown previous address counted as unchanged. | It counts as changed. | `TestCopiesWithoutLocationsFormTheirOwnCluster` |
| `declare_lost_uses_old_addresses` | A running node was declared lost, with 20 of 60 traces. | A new address needs a quorum to be registered. | Discovery calls carry new addresses, which `status` and `declare-lost` use. | `TestDeclareLostFindsSurvivorsAtNewAddresses` |
| `moved_seeds_deadlock` | After all seeds had moved, no node became ready. | The seeds waited for witnesses, which followed only seeds with a leader. | A node also follows new seeds that have just forked. | `TestOtherNodesFollowSeedsThatHaveAllMoved` |
| `emptied_founders_split_cluster` | Three emptied founders formed a second cluster. | They created it after 50 ms, and the leader calls down members once a second. | The first founder must have had no call from a cluster for `creation-delay`. | `TestEmptiedFoundersRejoinTheRunningCluster` |

**Costs.** A node that moves from a silent machine joins about 3 s later. A majority of the metadata group that moves from silent
machines needs the operator's confirmation. `serve` creates a cluster 5 s later; `up` does not wait.

**Limit.** Three emptied founders that no member can reach see exactly a first start. Only an explicit command to create a
cluster could distinguish the two, and a node must use the same arguments for both.
