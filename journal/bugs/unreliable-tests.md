# Tests that failed now and then

## A data race in the export's test backend

Found by a review of the second release, in a run of CI. The race detector stopped `TestOutageWithInternalErrorsSkipsNothing`, which read
the backend's list of traces while the handler appended to it. The list now has a mutex. No assertion changed.

## A division by zero in the metadata tests

Found by a developer, on a loaded machine. `requireProgress` read the epoch length from a node that had not joined yet, and whose settings
were still zero. It now waits for the join first. The check itself and its timeout are unchanged.

## `declare-lost` with a survivor that joins late

`TestDeclareLostFindsSurvivorsAtNewAddresses` failed in 13 of 200 runs, through a fault of the product. A moved survivor joins only once its old
address is fenced. Two changes of leader delayed that beyond the command's wait, and the command then probed the old address. It now
tries the shards again with the state that it has by then. 400 of 400 runs pass.

## A stalled disk

`TestClientsReconnectWithoutAFailedExport` was refused once with "the disk is stalled", while the other stages of CI and further clusters
wrote to the same disk. The black-box tests now run before the parallel stages.

**Cost.** `declare-lost` can probe the shards once more, and CI runs the black-box tests before its other stages.

## Two clocks compared without a tolerance

`TestRefusalAfterAClockJumpOfAnIsolatedNodeIsRecordedAtItsTime` failed in 6 of 302 runs, when the refusing node's clock led the other's by 1 ms. It now permits
10 ms. The bug that it tests is off by 55 s.

## A partition's refusal began 1 ms late

`TestShortPartitionOfTheLeaderAndANonVoterCountsAsRefusal` failed in 31 of 600 runs, when the partition began just as a state arrived. The refusal began at the node's own
reading after that. It now begins 100 ms earlier, and the test's conditions are unchanged.

## A rolled-back replica led from its old state

`TestRolledBackGroupContinuesFromRunningMember` failed in about 1 of 150 runs, through a fault of the product. A restarted metadata replica skipped its witnesses if a majority of
its group was already validated. If all three had old disks, it could then become the first leader before it had seen a newer record, and the cluster forgot the later streams.
A majority now replaces the witnesses only if one of its nodes has a state from a leader.
Always waiting for the witnesses was tried first. It delayed an ordinary restart's validation by a tick, past `/readyz`, and stopping the next node at once then cost the quorum.
`TestRolledBackReplicaThatReachesNoWitnessLeadsFromNoOldState` failed in every run without the fix.

## Values that were damaged only in the log

`TestMergeUsesNoReplicaWhoseMissingEntriesReadADamagedKey` failed, and a test of `readAfterDamage` hung. A follower's applied rows are synced only with its next log entry, so
`writeRandomValues` could leave a value out of the blob files, and the test then damaged a released entry. The fixture now waits until every replica has applied the values.
An independent check found every user of it as strict as before: no assertion changed, and the intended damage now occurs in every run. `WaitForExit` has a timeout.
