# A shape that was built under stale identity rules

A tester suspected from reading that `GetBandThreshold` can panic. An assembler finds a trace's duration band, and the shard's
leader looks it up in its own copy of the identity rules. A leader whose metadata is older than the trace can lack those
rules, so it would store a wrong shape or index past the thresholds. That was not seen on real processes.

**Fix.** Storing waits until the node's metadata covers the trace's window. Marks had already introduced that wait, except
for large traces, which a new leader can take over. Pruning is no cause: rules stay while any stream or bucket refers to them.

**Test.** `TestLargeTraceWaitsForTheMetadataOfItsWindow` in `internal/store/materialize`. The wait costs nothing on a current node.
