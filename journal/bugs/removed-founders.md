# Removed founders that were started again created a second cluster

**Found by** an independent test of the operator's tools.

**Symptom.** The three founders of a cluster of six were drained, removed, and started with empty directories and their previous options.
They created a cluster and acknowledged spans. The first cluster lacked those spans, and both reported `OK`.

**Cause.** `creation-delay` relies on a call from the running cluster. Its leader calls members that are down, and a removed node is no member.

**Fix.** Once a node has been removed, members ask those of their first three seeds that are no member's address. If one has no record and the
ID of a removed node, they reveal the cluster to it, and it joins. A fork is followed if the caller also has the same first three seeds.

A first draft let only the leader call, and whatever ran at those addresses. It missed a leader with other seeds, and would have captured
an intended new cluster with other IDs.

**Tests.** `TestRemovedFoundersWithEmptyDisksJoinAgain` and the script `removed_founders_create_second_cluster` failed without the fix.
`TestAddressesOfRemovedFoundersCanHoldASeparateCluster` guards the two ways to reuse the machines.

**Cost.** While `seeds` names a removed node, or has host names in a cluster that has removed any node, up to about 28 members make three calls a second each.

**Limit.** Removed founders that no member has among its first three seeds, or that are cut off at their start, create a separate cluster
(`TestRemovedFoundersThatAreNoSeedsOfAMemberJoinAgain`, `TestRemovedFoundersThatAreCutOffAtTheirStartJoinAgain`).
An intended new cluster on those machines has the same disks, arguments and messages.
