# A full replica never applied the expiry that would free it

Found by an independent tester (`full_replica_never_recovers`). The pinned files were found in a code review.

A node whose disk had filled with stored flows kept them after the retention was shortened, and refused spans without end. Its
leaders sent it no entries and no snapshots, and only those deleted rows. Separately, a snapshot pinned all row files of its sender
for the whole transfer, so expiry freed nothing there.

## Fix

A leader tells an exhausted replica below which key it has deleted the attached rows, and the replica deletes them ahead of its log.
If an earlier entry then needs such a row, the replica is discarded and gets a snapshot. A snapshot pins no files. It fails at a
row that has expired, and the next transfer omits the rows that have arrived.

## Tests

`TestExhaustedReplicaDeletesExpiredRows`, `TestReplicaThatNeedsARowAfterItsEarlyDeletionIsRebuilt` and
`TestExpiredFilesAreRemovedDuringASnapshot`.

## Cost

One more peer method, which earlier releases refuse without harm. Discarding a replica stops its node once.

## Still open

Expiry is a Raft write. While most replicas of a shard have no free byte at all, it waits for space, as do the shard's reads.

[repeated-exits.md](repeated-exits.md) has since removed the exit.
