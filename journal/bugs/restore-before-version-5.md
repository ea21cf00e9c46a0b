# A restored backup of an earlier release expired at once

An independent tester found `restore_of_released_backup_expires` while trying to break [early-expiry.md](early-expiry.md).

**Symptom.** One member was down at a backup of format 3 or 4. A minute after the restore, 0 of 20 records remained.

**Cause.** The down member keeps the format below 5. The gaps that age no bucket were then only in the metadata leader's
memory. So shards counted the downtime as age, ignored a longer `retention` option, and a change of leader before the
upgrade lost the gap for good. The tester derived the last two from the code, and the tests confirmed them.

**Fix.** The leader commits the gaps in every format version, together with the step of time, and shards subtract them.
Earlier releases store an entry unchanged and ignore the field, so each delta repeats it. The snapshot that a replica derives
every 256 entries omits it, which keeps the rows of all releases identical. If the cluster stops exactly there, the next
leader takes the gaps from its `cluster` file.

**Rejected.** Raising the format without the down member would forbid its return. Expiring nothing before version 5 would fill
the disks during a long upgrade.

**Tests.** `materialize.TestRestoreBeforeVersion5ExpiresNoBucketEarly`, `metadata.TestDowntimeBeforeVersion5SurvivesRestarts` and
`metadata.TestStoredSnapshotOfVersion4OmitsGapsAndTheNextDeltaHasThem`.

**Cost.** During an upgrade, each delta grows by 8 bytes plus under 30 for each gap. A node of an earlier release still
counts downtime as age in the shards that it leads, and records no gap as the metadata leader.
