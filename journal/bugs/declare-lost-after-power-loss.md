# Withheld records blocked `declare-lost`

**Found by** an independent tester (`declare_lost_blocked_by_withheld_records`), and the second symptom by the developer of the fix.

**Symptom.** After a power loss that had destroyed two metadata replicas, `declare-lost` timed out on a node without a replica. On the
remaining replica, its first attempt named running nodes as unreachable. Also, a rejected `declare-lost` on a node without a backup undid
a restore.

**Cause.** Since [undone-restore.md](undone-restore.md), restarted nodes withhold their records until they find a majority of the voters.
The command ended that wait only on its own node, before it had checked its arguments, and did not wait for the others.

**Fix.** The command first checks that the named nodes are down. Its node then reports the cancellation to its peers, which continue unless
they have found nodes that predate them. The command waits until no responding peer withholds its record.

**Tests.** `TestDeclareLostSucceedsOnEachSurvivorOfAPowerLoss` and `TestRejectedDeclareLostDoesNotUndoARestore`.

**Cost.** Without a leader, the command needs up to 1 s more if lost nodes are silent. After a restart, it waits up to about 10 s for the peers.
