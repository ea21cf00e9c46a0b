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

## Regressions of that fix

An independent test found the first (`later_large_links_block_sealing`), and gave the next two as leads. The developer found the last while fixing them.
Each test failed without the fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A complete bucket stayed unsealed, and no stream was released, while later buckets kept getting large linked traces. | Every visit has the lowest anchor of the shard's tasks, so each postponed member inherited that of the first. | Like a deferral, the task gets the latest anchor that keeps the reach of a path through the representative and the member. | `TestBucketWaitsForNoLargeLinkedTraceOfALaterBucket` |
| A group's second large member held an unrelated bucket. | If the member's buckets were before the sealed time, the first unsealed one was listed. | Only the unsealed buckets of the records and of the anchor are listed. | `TestSecondLargeMemberDelaysNoUnrelatedBucket` |
| From reading: all later buckets waited for a member that held none. | Sealing out of order ended when the list was empty. | It continues until the cursor has caught up. | Its second case |
| A bucket was sealed without its record. | A postponed member started the list without the buckets of large claims from before format version 5. | The list always has those. | `TestPostponedMemberSealsNoBucketThatLacksALargeRepresentativeOfVersion4` |

**Cost.** If a repeat connects a sealed group to a large trace of a sealed bucket, the repeat's bucket can be sealed before that trace joins.

That test also saw late sealing with dense links and node faults on a loaded machine, which predates the fix. In one run each with over a million
memberships, a89aa78 sealed the last bucket 150 s after the load, and f830f8a had not after 155 s, with 12% more traces. That does not rule out a slowdown.

## Still open

A shard stores its large representatives one at a time, and likewise its large linked traces. So a bucket with one waits for the earlier
ones (`TestLargeTraceDelaysNoLaterLargeTraceOfItsShard`). The link worker still stores a large member of a provisional group itself, because
that group's edges need stored traces.
