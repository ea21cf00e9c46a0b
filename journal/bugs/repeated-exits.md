# A node exited once for each replica that it discarded

**Found by** the simulation, with seed 52000505.

**Symptom.** A node whose disk had been full while buckets expired exited again after its restart, once for each shard.

**Cause.** A replica that has deleted rows [ahead of its log](full-replica.md) cannot apply an entry that needs them, and is discarded.
It continues empty under its ID, which is safe only if none of its earlier messages can still arrive. Only a new process fenced those.

**Fix.** A discard starts a new fencing epoch in the running process. The node sends no message of an earlier epoch, and its probes
carry another incarnation, so peers of every release reject the messages in flight. The node no longer exits.

Discarding all affected replicas before one exit was not built: it would give up copies that may never need a deleted row.

**Tests.** `TestReplicaThatNeedsARowAfterItsEarlyDeletionIsRebuilt` required one exit, and now requires none.
`TestNodeThatWasFullDoesNotExit` runs the seed, which no longer reaches a discard. The simulation no longer accepts this exit.

**Cost.** The node's other groups repeat their queued messages and their outgoing snapshots after each discard.
