# A bucket's `span_count` counted a request twice

**Found by** an independent test of the core, in five histories with kills or partitions. The count was 2 to 39 too high. In three of the six
buckets that were examined, the excess equals the size of a slow or unanswered request. The other three were not attributed to a request.

**Cause.** A writer repeats a block on its standby stream if the follower does not answer, and cancels the slower copy. If that follower has synced
the block and seals the stream before the cancellation arrives, both streams keep it. Assembly collapses copies of a span, so records and
occurrence counts are exact. `span_count` and the late counts count deliveries. The docs admitted that only for the latter.

**Fix.** The sealing follower cannot tell whether the block was acknowledged, so it keeps it, and assembly recognizes the copy. Equal runs with the
same writer and arrival millisecond count as often as they occur in any one stream. Alone, that would undercount a client that sends equal spans
twice in a millisecond, if they fall into two blocks that commit on different streams. So the writer confines the second block to the stream of the
first. No request ID is needed in the summaries, which [architecture.md](../architecture.md) rejected, and no format changes. The rule applies from format
version 5 on, so that all owners of a partition report the same counts.

**Tests.** `TestRequestThatTwoStreamsHaveLoggedIsCountedOnce`, which was expected to fail, `TestOnlyRunsThatAWriterLogsOnTwoStreamsAreRepeated`,
`TestEqualRequestsOfOneArrivalAreCommittedOnOneStream` and `TestEqualRequestOfOneArrivalFailsWithItsStream`.

**Cost.** Assembly looks up the writer of each slice, and compares runs only for a millisecond that is in two streams of one writer. A confined block
is not hedged. If its follower fails just then, or is 500 ms slower than the hedge delay, its requests get a retryable error, and later blocks wait that long.
