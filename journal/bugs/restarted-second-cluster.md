# A stopped second cluster returned after `declare-lost` and a restart

**Found by** an independent test of the [previous fix](leaderless-first-cluster.md) (`restarted_second_cluster_outlives_declare_lost`).

**Symptom.** `declare-lost` stopped the founders of a second cluster, and their supervisor restarted them. Both clusters then reported `OK`. In 70 s,
333 acknowledged traces were missing from unmarked buckets of the first.

**Cause.** The stop was only in memory. It relied on the first cluster to repeat it, and that calls only members.

**Fix.** A node writes the request to the file `stopped` before it exits, and exits at every later start. This was
[rejected earlier](second-cluster-regressions.md), because the operator may want to keep the later cluster. That now takes deleting the file, as the error says.
Stopping every later cluster at a removed founder's address was rejected: it would stop an intended new cluster, and a restart during a partition would evade it.

**Test.** `TestStoppedSecondClusterStaysStoppedAfterItsFoundersAreDeclaredLost` failed without the fix. The script passes.

**Cost.** One file, and one more step to keep the later cluster. A node that cannot write the file logs that, and still exits.
