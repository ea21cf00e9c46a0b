# A large trace delayed the sealing of later buckets

**Found by** a review of the journal against the specification.

**Symptom.** While a large representative was being stored, no later bucket was sealed, although each had all its records.

**Cause.** A shard's sealed buckets were described by one time, the oldest anchor of any task.

**Fix.** The state also lists the buckets that wait for a large claim, and a time up to which the others are sealed. That time ignores the queue
of large claims. It is stored and not derived, because the trace's link tasks later have its old anchor, and would unseal those buckets.
The list of buckets and `changes` use both. Expiry, merges and the release of streams keep the old time.

**Tests.** `TestLargeTraceDelaysNoLaterBucket` required the single time to pass the second bucket, which would have sealed the first without
its record. It now checks each bucket. `TestLargeTraceAddsNoStateAtFormatVersion4` and `TestBucketsAfterAnUnsealedOneCanBeSealed` are new.

**Cost.** It needs format version 5. Buckets can be sealed out of order, so a client must check each one that it reads.

**Still open.** The link worker stores a large linked trace itself, so its shard's link cursor stops (`TestLargeLinkedTraceDelaysNoLaterBucket`).
Removing the trace from the plan and storing it apart was considered, but not built. A trace's bytes are known only at the fetch, when the plan
already has the members behind it and has charged them to the limits, and a provisional group's edges need stored traces.
A shard also stores its large representatives one at a time, so a bucket with one waits for the earlier ones.
