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

## A large linked trace

**Symptom.** The link worker stored a large linked trace itself, so its shard's link cursor stopped, and no later bucket was sealed.

**Fix.** A job stores such traces, and the plan waits 10 s for it. After that the plan commits with a task in place of the member, and
the buckets of its groups are listed as above. A trace's bytes are known only at the fetch, when the plan already has the members
behind it. So those are committed, and the group keeps counting the trace against its limits. When the trace joins, its links are
followed again with the task's anchor, which finds the traces that linked to it meanwhile.

**Tests.** `TestLargeLinkedTraceDelaysNoLaterBucket` failed without the fix. `TestGroupsWithPostponedMembersCoverGuaranteedReach` checks random
link graphs with slow traces and node faults. Four more tests in its file cover restarts, the group limit, lost spans and format version 4.

**Cost.** It needs format version 5. Until the trace joins, a group can have members that only it connects. If the leader changes between the job's end
and the commit of the members, the stored copy stays unused on disk until retention removes it.

## Still open

A shard stores its large representatives one at a time, and likewise its large linked traces. So a bucket with one waits for the earlier
ones (`TestLargeTraceDelaysNoLaterLargeTraceOfItsShard`). The link worker still stores a large member of a provisional group itself, because
that group's edges need stored traces.
