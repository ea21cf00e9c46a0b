# Restored former replicas destroyed their group's current replicas

**Found by** the developer of [second-history.md](second-history.md), in its test.

**Symptom.** Three founders were restored together, exited on contact and were restarted, as documented. Seconds after they had
rejoined, the metadata group lost its quorum for good.

**Cause.** Their old replicas validated each other and elected a leader. It learned the current placement and added those nodes as
learners, with replica IDs from its own history. A higher ID made each of them discard its replica. A replica with a leader never
asked whether it had been removed.

**Fix.** A replica ignores messages from IDs that its membership has removed. A replica on a node that is not desired keeps probing,
and so finds the newer membership and deletes itself.

**Test.** `TestFoundersRestoredTogetherResendTheirSpans`.

**Cost.** A replica that is being moved away sends a round of probes every 10 ticks.
