# `declare-lost` chose a leader that had no metadata

**Found by** an independent test of the operator's tools (`declare_lost_selects_restarted_survivor`).

**Symptom.** All three metadata replicas were destroyed, and one survivor had restarted or had an empty disk. Every `declare-lost` failed, and the
cluster stayed down, although other nodes had the metadata in memory.

**Cause.** Without a surviving log, any node becomes the only voter. It asked only the members of its own state for a newer one, and had no state.

**Fix.** Such a leader asks the nodes of its instance that it has exchanged a discovery call with. Nodes without a leader call four random
members a second, so one that has the metadata soon calls it. Shards need no such step, because only their replicas have their state.

**Test.** `TestForcedLeaderWithoutAStateFetchesItFromARunningMember`.

**Cost.** Each node keeps one address for each peer.
