# `new` and `may_be_partial` across an upgrade

## A flow with an external parent was never new after format version 3

**Found by** an independent test of the operator's tools, as two mismatches of `new` in 16 histories. Their first step, the restore of a
format 3 backup with the new binary, repeated the unexpected `false` in 3 of 4 runs at four times the load.
Another test found it as `upgrade_fragment_hides_new_flow`, also for a fragment of format version 4. That script now passes with both releases.

**Cause.** Format version 3 stores a trace with an external parent as a fragment, which is never new. Two shortcuts took a flow's first
bucket for its announcement unless a refusal was near it: `findFirstWhole` for stored marks, and `isNewSince` for the bucket of the upgrade.

The unexpected `true` did not repeat. Its checker counted a fragment as an announcement, which the API does not, and its fingerprint
is that of a flow with an external parent. The records of that run were not kept, so this explanation is not confirmed.

**Fix.** Both places now look for an earlier record that announces the flow. Neither reads all records of format version 3.

**Tests.** `TestFlowWithAnExternalParentIsNewOnceAfterAnUpgradeFromVersion3` runs the first release, and failed for both shortcuts.
`TestFragmentsBeforeAnUpgradeDoNotAnnounceTheirFlow` also bounds the rows read. The two histories pass, but the next fix marks most of their records.

**Cost.** Each such flow is `new` once after the upgrade, however old it is. `changes` does not list it if its fragments are in the baseline.
A flow's first record after an upgrade reads one more header. Reading such a record of the upgrade's bucket takes two or three more round trips.

**Unchanged.** Records of format version 4 keep the `new` that its release has served.

## The same flow was never new after format version 4 (partly open)

**Found by** an independent test of the operator's tools: 12 to 14 flows in each of three upgrades from 3 through 4 to 5.

**Cause.** The second release lists no record as `new` after an unmarked fragment, but `findFirstWhole` took the first one with an external parent for announced.

**Fix.** Such a flow is `new` in its first unmarked record of format version 5.

**Tests.** `TestFlowAfterAFragmentIsNewAtFormatVersion4` runs the second release, and requires exactly one `new` record.
`TestFragmentsBeforeAnUpgradeDoNotAnnounceTheirFlow` had asserted the bug. It keeps those values for a skipped version 4.

**Cost.** The announcement is late by up to the retention, and takes one more read of a header.

**Open.** The record of format version 4 stays without `new`, which the first test shows as an expected failure. A flow that does not recur, or
whose first fragment has expired, is never announced. Correcting that record was rejected: it is sealed, and clients have read it.

## The same flow was never new if it recurred in the bucket of the upgrade

**Found by** an independent test of the previous fix, as `upgrade_bucket_consumes_announcement`: none of 30 unmarked records of 10 flows was `new`.

**Cause.** A record in that bucket has `NoMark`, even if it is stored at version 5. It set its flow's `FirstWhole`, so no later record was `new`.
But its header lacks that field, so `isNewSince` answered from `FirstSeen`, which is the fragment's bucket.

**Fix.** For such a record, `isNewSince` reads the flow's `FirstWhole`. That is a single bucket, so the flow is announced once.
Leaving `FirstWhole` to a later record was rejected: three code paths set it, and the flow would have to recur again.

**Test.** `TestFlowAfterAFragmentIsNewOnceIfItRecursInTheBucketOfTheUpgrade` also requires that a flow that the second release has announced is not `new` again.

**Cost.** Reading a record of the upgrade's bucket takes one more round trip if it has an external parent and is not its flow's first.

## Refusals at format version 3 (partly open)

**Found by** a review of the documents. The runs above showed that the bug outlasted the upgrade: after the restore, at version 5, the
traces that the outage had torn were unmarked.

**Cause.** The leader discarded every period while the version was 3, also one that reached beyond the upgrade.

**Fix.** The leader keeps the end of the last period in memory. The version that raises the format marks the undecided traces within its reach.
A rolling upgrade under load without faults marked none of 542 records.

**Tests.** `TestOutageAtFormatVersion3MarksTheUndecidedTraces` and `TestRefusalBeforeTheRaiseFromVersion3MarksOnlyOpenWindows`.

**Cost.** A restore from format version 3 marks records for as long as any other outage does.

**Open.** Traces that are decided at version 3 stay unmarked, as `TestRefusalAtFormatVersion3MarksItsTraces` shows. A leader change before
the raise loses the periods of outages and crashes. No full fix is possible, because the first release is a member or may return as one:

- It computes `new` from `complete` and `first_seen` alone, so it announces a torn trace whatever another node records.
- It reports no times of refusals, and as the leader it discards those of other nodes.

| Rejected option | Reason |
|---|---|
| Commit the periods at version 3 | Old replicas drop them, so replicas differ, and `new` depends on the node and changes with a snapshot. |
| Commit the past periods with the raise | `new` of a record that clients have read becomes false, and its flow is announced a second time. |
| Store a torn trace as incomplete | `complete` would be wrong, and a shard leader of the first release would not do it. |
| Mark the whole upgrade | A healthy cluster would announce no flow. |

## Storing stalled after an upgrade with a lasting limit

**Found by** an independent test, as `upgrade_after_limit_stalls_storing`: `findFirstWhole` read the header of every marked bucket.
The fix skips the buckets for which `MayAllBePartial` holds, at no cost. `TestUpgradeReadsNoHeaderOfABucketThatALimitHasMarked` counts
rows: it allows 24, and 203 are read without the fix.

## Open: a final answer of `changes` changes

An independent test of recorded histories found that `new_count` of a sealed range of format version 3 rises when a flow with an external parent recurs after the upgrade.
From reading, `listFlowChanges` uses the flow's `IsAnnounced`, which any later record sets, and `classifyBuckets` accepts a record without a stored mark without reading its header.
No fix was tried. `TestFinalChangesOfFormatVersion3StayEqualWhenAFlowRecurs` is expected to fail.
