# Members of an expiring group missed the export

Found by an independent test of the clients. With a healthy backend and a retention of 50 to 90 s, 20 and 54 readable group members were never
exported, and `status` counted hundreds of delivered traces as expired. A smaller script then lost 135 of 136 members. It needs repeats that join no
other group, and an unrelated link that waits.

**Cause.** The export lists an addition after 2 s, once the cluster's cursor has passed its trace and those of all earlier additions. A waiting link holds
that cursor. A trace can join a group until the shard removes the bucket, and the removal did not wait for the export.

**Fix.** When the horizon passes a bucket, its groups stop growing, and the shard's leader removes it only after the export has passed its additions.
The export selects those at once. The other additions before them wait in `pending` until they settle, so they are still sent once.
Listing early without that wait would leave the last additions to a race with the removal.

The first version also sent the traces that a later bucket retained. That group sent them again, and the original history had 49 duplicates.
They are now left to that group (`TestFlushLeavesATraceToAGroupThatRetainsIt`).

**Cost.** A backend that is down delays each removal by up to 20 s. Meanwhile the bucket is not listed, but its traces can be read by ID. A trace of an expiring group can be sent again for
another group, and so can the unsettled traces before it if there are over 8,192. In the original history of over 2,000 exported traces, 16 to 20 losses and
2 to 11 duplicates became no loss and 34 to 39 duplicates. They have [one cause](export-duplicates-after-expiry.md), which is open.
The fix needs the committed horizon of format version 5 (`TestExpiryWaitsForTheExportAtFormatVersion4`, an expected failure).

**Tests.** `export_loses_members_of_expiring_group` and `export_false_expiry_degrades_status` failed before the fix.
`TestFlushSendsOnlyTheExpiringTracesBeforeTheySettle`, `TestFlushPassesMoreUnsettledAdditionsThanCanBePending` and
`TestExpiringGroupStopsGrowingAndIsKeptForTheExportUntilATimeout` cover its parts.
