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

## The same damage on two replicas lost committed entries

The same developer found it. On three processes, after the release of the stream logs, a shard lost its records and marked their buckets.

**Cause.** A merge read only quarantined replicas. It failed for a key that was damaged in both, and the lagging replica restored the group.

**Fix.** Such a merge is repeated with the intact voter as a further source. Like an older quarantined one, it applies the missing entries in memory.
It checks before and after each scan that its replica has not changed. The first attempt stays without it, because it lacks the locations of later rows.

**Test.** `TestFailedMergeLosesNoEntryThatTheIntactReplicaLacks`, which was expected to fail. The second case of
`TestMergePrecedesARestorationFromAReplicaThatIsBehind` expected this loss. It now damages both copies of an entry, so that it still covers a failed merge.

**Cost.** A second merge before the group gives up, and one field each in the probe and the scan. An intact replica of an earlier release is no source.

**Open.** The entries are still lost if no log has them, or if only one replica has a usable quarantine
(`TestOnlyQuarantinedReplicaLosesNoEntryThatTheIntactOneLacks`). Counting the intact replica towards the merge's quorum was rejected. The emptied
replica may already be copying the lagging log. The two would then elect a leader, and the merged replica would have applied entries of another history.
