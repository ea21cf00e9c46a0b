# Storing and the release of logs waited for each other

**Found by** a model tester (`full_logs_deadlock_storing`), and by a model's review of the limits.

**Symptom.** A burst of 15,000 flows was followed by repeats until the nodes refused them. Storing stopped at 55 MiB beside 450 MiB of logs, in budgets of 512 MiB. The idle cluster
refused every span for ever with "the store is at its byte budget", and `status` advised a shorter retention, although no bucket was sealed.

**Cause.** Admission ignored the records that it owed, and storing had only the space that the logs left.

**Fix.** Requests and additional copies leave room for an [estimate of the owed records](../owed-store-space.md). Within the disk budget, logs no longer count against a store that is below its own.
The refusal and `status` say that storing waits for disk space, with the sizes of the logs and the records.

**Tests.** `TestRandomBurstsNeverBlockStoring`, `TestSteadyLoadMayFillTwoThirdsOfTheDiskWithLogs`, `TestRequestsLeaveTheOwedBytesAndStoringHasTheStoresBudget` and the `TestOwedBytes` tests.
In the script, the bucket is sealed 32 s after its end, and no node uses more than 83% of its budget.

**Cost.** A burst in a new or idle cluster is refused from 40% of the disk budget until its first windows are decided, even if it has only repeats.
The metadata has one more field, from format version 7 on.
