# One lost or large record stopped all later verdicts

Every verdict waits for the shape index of every shard, and sealing waits for the verdicts.

## A lost block of shapes

**Found by** a model tester (`lost_shape_block_stops_sealing`). After one block of shapes was damaged on all replicas, a new leader could not load its index. No later bucket was sealed, and the logs grew.

**Fix.** A shape in an unreadable block is built again from its representative. If no replica has that either, the index takes another record of the flow, also one that is stored later.
Only omitting the shape would have made the flow's torn traces `new`. A flow is omitted only once all replicas have answered, and a waiting record with neither copy gets no verdict.
The search index marks the group of a lost trace as unindexed, so only the searches of its time range fail.

**Not covered.** The link worker and the state machine read the link targets of stored traces. From the code, a new link to a trace whose list is in a lost block still stops that shard's links. That was not reproduced.

**Tests.** `TestLostBlocksStopNoVerdictAndHideOnlyFlowsWithoutAnyCopy` and `TestLostBlockFailsOnlyTheSearchesOfItsRangeAndStopsNoIndexing`.

## A large trace

**Found by** a model's review of the documented limits. A representative that takes minutes to store held up the verdicts of later buckets, and their sealing. A batch job did so in every bucket.

**Fix.** Verdicts no longer wait for a large claim whose flow has a record in an earlier bucket. It adds no shape to the index, so each verdict is the same as after the wait.
Test: `TestLargeRecordOfAKnownFlowDelaysNoLaterVerdictOrBucket`.

**Still open.** The first large trace of a flow may contain any later flow, and a verdict never changes. A claim has no labels, and finding them means fetching all spans, as storing does.
So verdicts wait for it, once for each flow. `TestLargeRecordOfANeverSeenFlowDelaysNoUnrelatedVerdict` is expected to fail. Any large trace can still miss its own deadline, and holds the export and the release of logs.
