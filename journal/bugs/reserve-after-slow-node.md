# One slow node made the cluster refuse spans for memory

**Found by** an independent tester (`slow_node_keeps_takeover_reserve`), as a regression of [takeover-memory.md](takeover-memory.md).

**Symptom.** After a throttled node's partitions had moved, the other two refused spans at 85 of their 128 MiB for assembly.

**Cause.** The reserve was released only while a member was down or partitions moved. A slow node stays live, so the others reserved memory
for a second failure. A drained node had the same effect.

**Fix.** A node that owns more partitions than a balanced placement over all members gives it releases its reserve.

**Test.** `TestReserveIsReleasedAfterATakeoverFromALiveMember`. The original script passes.

**Cost.** No memory is reserved for a failure while another node is slow or drained, as is the case while one is down.
