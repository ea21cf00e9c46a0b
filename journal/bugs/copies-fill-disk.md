# Restored copies filled the disks and blocked storing

Found by an independent tester (`logs_fill_disk_and_block_storing`).

With logs at 66% of the disk budgets, one node's outage of 40 s took the other two to 511 of 512 MiB. Storing then waited for space,
and the logs waited for storing. Copying compared a sample that was up to 500 ms old with a limit only 3.3% below that of storing,
and ignored the size of the file.

## Fix

Before each file, copying checks the current size of the streams plus that log. It stops at 80% of the budget, as requests do,
which leaves 13% for storing. A file whose read has failed is still restored up to 90%. A follower checked
its new blocks against the old sample too, and reached 93% in one run. It now uses the current size.

## Tests

`TestNoLogIsCopiedBeyondTheSpaceLimit` and `TestCopiesSinceTheLastSampleLeaveTheReserve`.

## Cost

Between 80% and 90%, a stream keeps its single copy until there is space or it is released. `status` is `DEGRADED` meanwhile.
A node whose copies reach 80% still refuses requests until logs are released.
