# Buckets and marks that expired early

Independent testers found these on real processes. The tests are in `internal/cluster/metadata` unless a package is named.

| Bug | How it showed | Cause | Test |
|---|---|---|---|
| `minority_expires_with_old_retention` | Two cut-off nodes deleted over half of 100 traces after a longer retention was acknowledged. | A shard's leader combined a stale setting with its running clock. | `materialize.TestShardExpiresOnlyWhatTheMetadataHasCommitted` |
| `monotonic_jump_never_corrected` | One follower deleted 20 of 50 traces, and answered only 504. | The same, and its cluster time could not return. | `TestJumpOfAMonotonicClockChangesNoTime`, `TestProcessStopsAfterAJumpOfBothOfItsClocks` |
| `brief_clock_jump_deletes_store` | Two clocks that were wrong for 2 s deleted everything. | One round of heartbeats stepped the time, and the step aged buckets. | `TestBriefJumpOfMostWallClocksCausesNoStep`, `TestStepOfClusterTimeAgesNoBucket` |
| `restore_trusts_one_clock` | One wrong clock emptied a moved cluster. | The leader pinged the old addresses, and then used its own clock. | `TestMovedClusterIgnoresOneWrongClock` |
| `restore_unchanged_retention_deletes` | A longer option did not protect a restore. | An unchanged option has no effect. | `TestLongerOptionProtectsRestoredBucketsOnly` |
| `restore_drops_marks`, `reverted_retention_drops_marks` | Torn traces became new flows. | Marks were pruned by the setting, before the shards applied it. | `TestMarksAreKeptUntilEveryShardHasRemovedTheirBuckets` |
| `clock_correction_stops_ingest` | A step of 90 days would have refused spans for 39 minutes. | Assemblers read every epoch of an open stream. | `test.TestStepOfClusterTimeKeepsBucketsAndIngest` |

## Fix

The metadata leader commits the [horizon](../../docs/cluster.md#expiry), and shards report what they have removed. Marks are
pruned by those reports. The difference between the times of two consecutive versions is a gap if it is 5 s or more, and
gaps age no bucket. Streams are sealed at a gap of a minute, so that assemblers skip its epochs.

The clock is harder to mislead too: a step needs 10 s of evidence, a starting leader reads a quorum's number of clocks at
Raft's addresses, and a leader whose time has jumped asks the members before it reveals that time.

## Rejected

- A grace period after a step only postpones the deletion, because cluster time can stay wrong for good.
- Counting downtime but not steps is impossible: after a full stop, a wrong clock looks like downtime.
- Applying an unchanged option at every start would undo `config set`.

## Cost

- Buckets stay for longer than the retention in wall time, by the sum of the gaps. Hardly any data arrives in a gap.
- The retention no longer bounds the number of retained buckets, so the list omits the empty ones of a long gap.
- A shorter retention and a correct step each take 10 s longer.
- A process exits if both of its clocks jump ahead, since it has already used those times.
- The horizon needs format version 5. Before that, shards derive it from one committed version: see
  [restore-before-version-5.md](restore-before-version-5.md).
