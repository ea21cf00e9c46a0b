# A group whose replicas were all emptied stopped the cluster, and `status` had no remedy

**Found by** an independent test of the operator's tools.

**Symptom.** Five of eight nodes restarted with empty disks, which `status` had called safe. Eight shards never had a leader again, reads failed,
and every node refused spans. `status` said "Repair what decisions wait for", and `declare-lost` refused the running nodes. The same held for the metadata.

**Cause.** Only `declare-lost` restarts a group without a replica, and nothing recognized such a group once its nodes were up.

**Fix.** `status` probes the leaderless groups, and names the nodes of those in which nobody has a log. `declare-lost` accepts running nodes if each
is a voter of such a group, and all of that group's voters are named. It marks the earlier buckets, forces only those groups, and removes no node.
The advice now says that only one empty disk is safe.

Two alternatives were rejected:

- An automatic restart would discard intact disks that are only unmounted, or a directory that is mistyped in a shared configuration.
- Advice to stop the nodes, declare them lost and empty them again would also lose the spans that they have acknowledged since their start.

**Tests.** `TestRunbookEmptiedGroup` and the script `emptied_shard_stalls_without_remedy` failed without the fix. The script now runs the command that
`status` prints, and checks the marks. `emptied_groups_test.go` in `internal/cluster/metadata` covers the refusals and the return of the previous disks.

**Cost.** A status request probes each leaderless group whose voters are up, for at most 1 s. An interrupted command can leave its marks although the
previous disks return. A group with a quarantined replica is not reported as emptied, because that replica may yet be merged
(`TestEmptiedGroupWithAQuarantinedReplicaIsReported`).
