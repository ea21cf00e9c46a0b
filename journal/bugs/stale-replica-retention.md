# A stale metadata replica restored an earlier `retention`

**Found by** an independent test of the [copy of the metadata](lost-metadata.md).

**Symptom.** `retention` was raised while one metadata replica was down. All nodes then lost power, and the other two replicas were declared lost.
The earlier `retention` returned, and all records expired. The same happened if all three replicas returned with old disks.

**Cause.** A recovery read the copies only if no replica survived, and applied a newer file `cluster` only to a copy.

**Fix.** A recovery uses a [copy that is newer](old-metadata-replicas.md) than the surviving replica. From format version 5 on, it also takes the limits,
flow identity and losses of a newer file `cluster`, whichever state it continues from.

**Test.** `TestStaleReplicaRestoresNoEarlierRetention` failed without the fix. It runs with intact and with damaged copies.

**Cost.** If the surviving replica is older than a copy, `declare-lost` waits and marks buckets as if no replica had survived.
