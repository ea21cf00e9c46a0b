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
