# Replica moves during an upgrade passed through four voters

**Found by** the developer of [joint consensus](placement-faults.md), which needs format version 5.

**Symptom.** Before that version, a group stopped if the zone of a moving replica and its successor failed while both voted.

**Cause.** The successor became a fourth voter, and three are then a majority.

**Fix.** Moves that only balance the load wait for version 5. A silent voter is removed once its successor has caught up, and
before that is promoted, so the two other voters remain a majority.

**Tests.** `TestReplicasAreNotBalancedBeforeFormatVersion5` and `TestZoneMayFailWhileItsDownReplicaIsReplacedBeforeFormatVersion5`.

**Cost.** A node that joins during an upgrade gets its share of the replicas afterwards. Leaders of earlier releases behave as before.

**Open.** A drain, or a move that separates colocated replicas, starts from a running voter (`TestZoneMayFailDuringADrainBeforeFormatVersion5`).
No data is lost.

| Option | Why it was not built |
|---|---|
| Remove that voter first too | Either of two zones could then stop the group, instead of one. |
| Wait for version 5 | An upgrade that drains the old nodes would never end. |
| Use a joint membership if the group's nodes run this release | A node that is rolled back reads it as four voters, and may remove another voter, which allows two disjoint majorities. |
