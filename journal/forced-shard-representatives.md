# A forced shard changed representatives without a mark

A tester found it (`forced_shard_changes_representative`). With one of four nodes down, two others were rolled back by under a second, and the first was
declared lost. Then 6 to 12 of about 160 records that a client had read had another trace, and no bucket was marked.

- Cause: an [attempt to remove a false mark](declare-lost-and-damaged-drills.md) omitted the mark if the survivor had the progress that the metadata had
  counted. A record is readable before that, and repeated reports can apply in another order. The rule also counted rolled-back logs as a majority.
- Fix: the attempt is undone, with its peer method and the data of the loss entry. Every forced shard marks its unsealed buckets.
- Test: `TestForcedShardThatLacksCommittedRecordsMarksTheirBucket`.
- Cost: the false mark is a known issue again, at every format version.
- Open, found while writing that test, and not attempted: the mark ends with the bucket of the survivor's cursor, or at the progress that the metadata has
  counted. A lost report beyond both is repeated without a mark. `TestForcedShardMarksARepeatedReportBeyondItsCursor` is expected to fail. A fix needs
  the cluster time in the loss entry. No script has shown it on real processes.
