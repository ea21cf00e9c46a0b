# A second quarantine during a recovery lost entries or delayed the merge

**Found by** an independent tester, who showed the delay on processes (`interrupted_snapshot_delays_merge`) and suspected the loss from reading.
A developer reproduced the loss in a test.

Both need a replica that is quarantined while it restores another quarantined one.

| Symptom | Cause | Fix |
|---|---|---|
| With the third replica damaged too, the group stayed down for a further minute. | The partial snapshot made the [merge](merged-quarantines.md) fail, and a failure pauses it. | A merge discards a partial snapshot. A superseded merge is repeated within 5 s. |
| With the third replica intact but behind, committed entries were lost. | A replica stopped awaiting a merge forever once it was validated or a merge was unnecessary. It then copied the lagging log, which ended its quarantine. | A log position, `restoreFloor`, replaces that flag. It falls only to the intact log that existed when a merge failed or was impossible. Below it, a validated replica neither requests a copy nor lowers its vote floor. |

**Test.** All three cases of `TestMergeFollowsTheQuarantineOfASnapshotsSender` failed without the fix, two with a lost key. The script passes.

**Cost.** While the most advanced replica is down, a quarantined one no longer copies a lagging log in advance. The probe's field `AwaitsMerge`,
which was never released, became `RestoreFloor`.

**Open.** If a merge fails, the lagging replica restores the group (`TestFailedMergeLosesNoEntryThatTheIntactReplicaLacks`). Using that replica as
a source of the merge was not attempted. On three processes with the same damage on two, after the release of the stream logs, a shard lost
its records and marked their buckets `may_have_lost_spans`.
