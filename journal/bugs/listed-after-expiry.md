# A bucket was listed and then removed after the retention had grown

**Found by** seed 407 of the simulation, whose check was then made to wait. The review of that change showed the fault with a test.

**Cause.** Shards apply the committed horizon up to 10 s later, and reads used only the shards' state. If the retention grew in that
time, the API listed a bucket within the new retention, and then removed it.

**Fix.** Reads of buckets treat everything before the horizon as expired.

**Test.** `TestBucketThatIsListedAfterTheRetentionHasGrownStays`. The simulation again lists the records before it waits.

**Cost.** A bucket leaves the list up to 10 s sooner, but not before its retention ends. One whose retention ends before it is sealed is no
longer listed. A lookup of one trace can still find it until its shard has applied the horizon.
