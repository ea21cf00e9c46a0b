# Five small bugs with damaged and full disks

**Found by** independent testers, the first with a script and the others as leads. A developer reproduced the next three on real nodes.

| Symptom | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| Logs that an operator deleted counted as free space twice (`deleted_retained_logs_inflate_free_space`). | The size to subtract was read from the missing file. Stream files had the same mistake. | The store records each size, and drops it at a removal or a listing. | `TestFilesThatAnotherProgramDeletesAreNotCounted` | A map entry for each file, and a listing of the retained logs each minute |
| A node refused spans after its retained logs had used every inode. | They were limited only in bytes. | They take at most a quarter of the spare inodes, on Linux. | `TestRetainedLogsAreLimitedBySpaceAgeAndDownMembers` | One `fstatfs` a second. With few inodes, fewer logs can be resent. |
| `status` stayed `OK` after a table was deleted and a scrub had passed. | Pebble read it through an open descriptor. | The scrub checks that each live file exists. | `TestScrubFindsATableThatIsDeletedWhileItIsOpen` | One `stat` for each file and pass |
| With all disks full, `status` denied that a leader was elected, while reads succeeded. | A leader that cannot commit reports no status. | The node also tries a read of the metadata, and then names the disks. | `TestRecordsStayReadableOnFullFileSystems` | Up to 1 s more for a status without a leader |
| The remedy for colocated streams promised a separation while the other zone's only disk was full. | The text omitted the condition. A full disk can take no copy. | The text names it. | `TestDiagnosisNamesCauseAndRemedy` | None |

## Leads without a change

- A parity repair on a full file system does not fail the start. A real node waited, and repaired the table once it had space.
- Logs are padded to 4 KiB, so their bytes equal their blocks on common file systems.
- A node's own retained logs have not raised `DiskUsagePercent` since [retained-logs-take-needed-space.md](retained-logs-take-needed-space.md).
- A stopped node's retained logs stay on a shared file system like the rest of its directory. It may have to resend them.
