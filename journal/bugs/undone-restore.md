# A node without a backup undid a restore

**Found by** an independent tester (`restore_undone_by_replacement_node`).

**Symptom.** A node that had joined after the backup kept its directory and started first. The restored cluster lost the backup's records,
a restored node exited as removed, and `status` was OK.

**Cause.** The later node looked for a restored leader only once, at its start. Without one it began discovery, and the restored nodes
adopted its newer record.

**Fix.** A restarted node withholds its record, and asks its peers how their disks list it. It continues once a majority of its metadata
group, or a node that has passed this check, does not predate it. The restored nodes meanwhile elect a leader, and the later node exits.
`declare-lost` on an older node is rejected while a newer one waits, because it would choose between the histories unnoticed.

An earlier analysis held that this needs a restore command, because old disks must follow a newer record. They still do if that record's
group has a majority. Without one, waiting destroys neither history.

| Option | Outcome |
|---|---|
| Restored nodes ignore the records of nodes that they do not list | A node without a metadata replica has no list, and would spread the record. Not built. |
| Wait for a fixed time | A slow start of the restored nodes would lose the backup. Not built. |

**Tests.** `TestLaterNodesThatStartFirstDoNotUndoARestore` and `TestLaterNodeContinuesOnceTheOldDisksAreEmptied`.

**Costs.** If two metadata replicas are rolled back to before the third joined, the third restarts, and another member of that earlier
cluster is gone, the cluster now waits for the operator. That equals the first moments of a restore. After a restart of all nodes, a node
can begin discovery up to 1 s, plus 4 ms a member, later.

**Limits.** Later nodes that form a majority of the metadata group are a running cluster, and the restored nodes rejoin it. A later node
does not wait if it has found no restored node yet, and either has a new address or finds the first seed or most other voters empty.

**Open.** In two cases, a restore and a failure have the same disks, arguments and messages, but need opposite results. Only further input,
such as a restore command, could separate them. In each, the nodes do what keeps the later confirmed data. Both tests are expected to fail.

| Case | Result | Test |
|---|---|---|
| The first case under "Costs" | The cluster waits, although old disks should rejoin without an operator. | `TestReplicasThatPredateTheThirdRejoinWithoutAnOperator` |
| A metadata replica was down during the backup and keeps its directory (`restore_undone_by_down_voter`, found by an independent tester) | The other two are repaired from it, which undoes the restore. The backup can be restored again. | `TestVoterThatWasDownDuringTheBackupDoesNotUndoARestore` |
