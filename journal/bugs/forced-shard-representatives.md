# A forced shard changed representatives without a mark

A tester found it (`forced_shard_changes_representative`). With one of four nodes down, two others were rolled back by under a second, and the first was
declared lost. Then 6 to 12 of about 160 records that a client had read had another trace, and no bucket was marked.

- Cause: an [attempt to remove a false mark](declare-lost-and-damaged-drills.md) omitted the mark if the survivor had the progress that the metadata had
  counted. A record is readable before that, and repeated reports can apply in another order. The rule also counted rolled-back logs as a majority.
- Fix: the attempt is undone, with its peer method and the data of the loss entry. Every forced shard marks its unsealed buckets.
- Test: `TestForcedShardThatLacksCommittedRecordsMarksTheirBucket`.
- Cost: the false mark is a known issue again, at every format version.

## Buckets beyond the survivor's cursor

The developer of that test found it. The mark ended with the bucket of the survivor's cursor, or at the progress that the metadata had counted.
A lost report beyond both was repeated without a mark.

- Cause: the loss entry depends only on the survivor's state, which cannot show how far the lost replicas had got.
- Fix: the survivor commits an ordinary update together with the loss entry. It marks the buckets up to one `window` before the cluster time, since no
  later report can exist. Every release applies that command, so the fix works at every format version if the survivor runs this release.
- Rejected: a time in the loss entry needs format version 5. Marking only the buckets that get another report misses one whose spans were rolled back too.
- Tests: `TestForcedShardMarksARepeatedReportBeyondItsCursor`, `TestForcedShardMarksOnlyBothEndsOfALongDowntime` and
  `TestForcedShardMarksABucketThatBeganAfterItsRollback` failed without the fix.
- Cost: the [false mark](declare-lost-and-damaged-drills.md) now also covers the buckets between the failure and the command. Of over 1,024, as after
  the restore of an old backup, format version 5 marks only the first and the last 512. From version 6 on, the state row holds the whole range
  (`TestForcedShardMarksAllOfALongDowntime`).
