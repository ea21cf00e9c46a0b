# Batches that a leader had abandoned blocked storing

**Found by** a developer, while fixing [leader-transfer-on-full-disks.md](leader-transfer-on-full-disks.md).

**Symptom.** After several restarts on nearly full disks, a bucket that fitted was never sealed.

**Cause.** A batch of over 1 MiB proposes its blocks before its commit. If its leader stops, nothing refers to them, but only the expiry of
their bucket deleted them, and a bucket expires only once it is sealed.

**Fix.** From format version 5 on, a writer registers its packs for its queue before it proposes such blocks. That small command needs no free
space, and discards the packs that the queue's previous writer has not committed. A commit is rejected if its packs are no longer
registered. Each replica then moves the other rows out of the affected files, and removes those. The state lists the discarded packs until
they expire, so a replica that restarts or installs a snapshot finishes the work.

The new test failed in 8 of 20 runs, through an older bug. When a snapshot replaced entries whose rows were deleted, Raft took a late
acknowledgement of earlier entries for its end, and sent the log beside it. The follower stored the same rows twice. A leader now ignores
such acknowledgements during the transfer. That left 34 failures in 120 runs, so a snapshot also waits for the entries queued before it.
A later report of the same failure came from a checkout without these two changes. It failed in 5 of 20 runs without them, and in none of 492 with them.

Continuing the abandoned pack was not built: the order of a batch's traces depends on the order of their fetches.

**Tests.** `TestBatchesThatRestartsAbandonDoNotBlockStoring` and `TestUnfinishedPackIsDiscardedAndItsFilesKeepTheOtherPacks`.

**Cost.** One more Raft commit for each batch of over 1 MiB, and one local read for each smaller one. A discard scans the shard's row
locations and rewrites up to 64 MiB for each affected file. A replica that missed the discarded entries needs a snapshot.
Two small amounts still stay until they expire: discarded rows that are under a sixteenth of their file, and those of entries that never committed.
