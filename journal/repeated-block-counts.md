# A bucket's `span_count` can count a request twice

**Found by** an independent test of the core, in five histories with kills or partitions. The count was 2 to 39 too high. In three of the six
buckets that were examined, the excess equals the size of a slow or unanswered request. The other three were not attributed to a request.

**Cause.** A writer repeats a block on its standby stream if the follower does not answer, and cancels the slower copy. If that follower has synced
the block and seals the stream before the cancellation arrives, both streams keep it. Assembly collapses copies of a span, so records and
occurrence counts are exact. `span_count` and the late counts count deliveries. The docs admitted that only for the latter.

**Still open**, with no attempt at a fix. The sealing follower cannot tell whether the block was acknowledged, so it must keep it. A reader cannot
tell the copy from a client's retry in the same millisecond without a request ID in every summary, which [architecture.md](architecture.md) rejected.

**Test.** `TestRequestThatTwoStreamsHaveLoggedIsCountedOnce` is expected to fail.

**Cost.** None.
