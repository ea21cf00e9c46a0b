# A slow large trace delayed the later ones of its shard

**Symptom.** A trace that took minutes to store kept its shard's later large representatives from being stored, and their buckets from being sealed.

**Cause.** One worker stored large claims in order, because a queue could have only one unfinished pack. A bucket also left the list of exceptions to sealing only when all earlier ones had.

**Fix.** A claim that takes over 10 s continues beside the next, in one of four lanes with packs of their own. A bucket leaves the list once no task and no pending record refers to it.

**The test was wrong in part.** It required the sealing of a bucket whose large trace was a never-seen flow. That verdict must wait for every earlier record, and sealing for the verdict.
The new test requires that this record is stored in time and stays pending, and that a bucket with a large trace of a known flow is sealed.

**Left.** A trace has no size limit, so it can miss its own deadline. Large linked traces of a shard are still stored one at a time.
