# A running node applied the deltas of another history

**Symptom.** The three founders were rolled back without `flowdedup restore`, while a node that had joined later kept running. Once their metadata
version had passed its own, the node renewed its lease and opened its OTLP ports again, although the cluster did not list it. It never exited.

**Cause.** A node asked for the deltas since its version, and two histories reuse versions. The deltas changed only what had changed in the other
history, so the node stayed a member of its own mixed state.

**Fix.** A version and the ID of its last term identify a state. Heartbeats and fetches carry both, and the leader answers any other base with a
snapshot. The node then exits like one that was restarted. A change of leader costs no snapshot, because the leader keeps the term of each delta's base.

**Test.** `TestRunningNodeThatJoinedAfterTheOldDisksAppliesNoneOfTheirDeltas`, in which the node did not exit without the fix.
