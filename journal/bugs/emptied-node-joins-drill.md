# An emptied node joined a drill, and a damaged copy could not

**Found by** an independent test of the operator's tools. Each test failed without its fix, and the scripts pass now.

## `emptied_node_joins_drill`

**Symptom.** A production node started with an empty disk while its seeds were silent for 5 s. It joined a drill, which then got the
spans that it acknowledged. Production marked no bucket.

**Cause.** A drill calls the members of its backup at their production addresses. A node without a record followed any caller if no seed answered.

**Fix.** It follows a calling fork only if a member's `ForkID` shows that the fork has had a heartbeat from this address. Before format
version 5 there is no such field, so the caller must have the same first three seeds. Waiting longer for the seeds was rejected, as a partition has no bound.

**Tests.** `TestEmptiedNodeWhoseSeedsAreSilentJoinsNoDrill` covers a drill with and without a leader.
`TestEmptiedMemberOfAForkRejoinsAfterAllItsSeedsWereRemoved` guards the reason for following callers.

**Cost.** Before version 5, an emptied member of a fork needs a running seed if its seeds differ from the leader's. An emptied node that a drill calls
fetches that drill's state about once a second until a seed answers. A first founder that a drill calls creates no new cluster until the drill stops.

## `drill_copy_with_damaged_record_exits`

**Symptom.** A drill's copy with a damaged or missing `cluster` file exited at every start, and advised stopping a production node.

**Cause.** Fetching the record replaces the `location` too. The node then did not know that it had forked, and took its original for a predecessor.

**Fix.** Such a node of a fork asks the original for its instance ID, and ignores it if that differs. Keeping the old `location` would not cover damage in both files.

**Test.** `TestCopyWithADamagedRecordJoinsItsDrill`. **Cost.** One more call before that registration.

## `missing_location_blocks_moved_cluster`

**Symptom.** A cluster that had moved did not restart if one node's `location` was missing.

**Cause.** The node took its directory for one of the first release, and kept the instance ID from before the move.

**Fix.** The file [`fork`](declare-lost-and-damaged-drills.md) covers the script. If that is missing too, only a record of format version 3 now counts as the first release.

**Test.** `TestForkRestartsWithAMissingLocation`. **Cost.** Like one with a damaged `location`, such a directory may join a restored cluster that does not list it.
