# A removed node blocked declare-lost

**Found by** an independent test of the operator's tools.

**Symptom.** After all replicas of a shard were destroyed, `declare-lost` failed for ever with "nodes [n1] hold replicas", although
n1 had been removed long before.

**Cause.** A replica's tombstone keeps the membership of its time. Without a surviving replica that was the newest membership, and
the forced reconfiguration required a response from each of its nodes.

**Fix.** `forceGroup` counts the removed nodes that have not been added again as lost.

**Test.** `TestTombstoneThatNamesARemovedNodeDoesNotBlockDeclareLost` fails with that error without the fix.

**Cost.** None.
