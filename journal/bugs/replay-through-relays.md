# A takeover in a large cluster connected to every node

**Found by** a review of the documents. After the loss of a zone of 1,000 nodes, each survivor that takes over a partition would have called all others.

**Cause.** A replay bypassed the relays, on the assumption that no other node reads the same epochs. After a large failure, most do.

**Fix.** Replays use the relays. Their reads are cut at frontier steps, so those that run at the same time share all whole steps.

**Tests.** `TestReplayInALargeClusterUsesRelays` and `TestReplayReadsThroughRelays`. Four simulation seeds with 130 nodes passed. The loss of a zone at
1,000 nodes was not run.

**Cost.** From 128 members on, one node's takeover makes relays read and cache the whole bands of its partitions, each a 16th or 32nd of the summaries, and the
failed node's follower derives whole indexes. The effect on the takeover's duration was not measured.
