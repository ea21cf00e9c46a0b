# An erasure crashed the export of a partly sent trace

**Symptom.** The backend had taken the first parts of a trace of over 64 KiB and then failed. After an erasure of that trace, the shard's leader panicked, or never sent some of its spans.
Also, a batch that was read before an erasure was retried with the erased values, for up to five delays.

**Cause.** The export remembered only the number of sent parts, and the erased trace has fewer or other ones.

**Fix.** It also remembers the hash of the last sent part, and sends the whole trace again if that part has changed or is the last. A batch is read again after each new erasure.

**Tests.** `internal/query/export/erasure_test.go`.
