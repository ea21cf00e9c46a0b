# The audit log missed reads

Found by model testers on b00fde79.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `erase --dry-run` listed traces without a `read` line, also while the log was unwritable. | Every POST counted as a change. | The preview is a read. | `TestAuditLogNamesTheClientOfEachChangeAndEachReadOfSpans` |
| After a full disk, the next line continued half of a line. | The writer appended blindly. | Under a lock, it first ends a partial line. | `TestAuditLineDoesNotContinueAPartialOne` |
| A power loss removed the lines of served reads. | Nothing was synced. | Each line is synced before the read. | Only the tester's script, which needs a disk that loses unsynced writes |

With `--audit-log`, each read of spans now waits for one sync.
