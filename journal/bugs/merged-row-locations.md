# A merge failed on damaged row locations, and sealed records were lost

**Found by** an independent tester of the [merge's fallback](successive-quarantines.md#the-same-damage-on-two-replicas-lost-committed-entries), on three processes.

**How it showed.** One node was down while traces were sealed. The other two got 40 KiB of damage near the end of a table. The merge failed with
`locate row ...: the attached row has been deleted`, and the lagging replica restored the shard without 887 of 7,142 records. The buckets were marked.

**Cause.** The merge took the lagging replica's list of row locations, because only that scan was complete. It then required a location for each row
of the later entries, but never read those.

**Fix.** It looks up each such key in the quarantined replicas. If the location is unreadable in all of them, it computes the size and the checksum from
their row files, and accepts them if two nodes agree. A row that a source has provably deleted no longer fails the merge.

**Test.** Both cases of `TestMergeLocatesTheRowsThatTheIntactReplicaLacks` lost keys without the fix. The tester's script passed in two runs.

**Cost.** Two fields in the scan, and up to two further scans of each source for 8,192 rows, only after such damage.

## Open: damage at the start of a table

The same tester lost 901 records, with marks, in one run with damage near the start of both tables. No merge ran.
`TestMergeLosesNoEntryIfBothReplicasHaveDamagedBatchCounters` shows such a loss. The first block has the batch counters, without which a replica cannot
show that its values are current. It is the case of the [missing table](merged-quarantines.md), whose fix failed. No further attempt was made.
