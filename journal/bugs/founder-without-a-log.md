# A shard got no leader if a founder failed during its creation

**Cause.** The first founder to learn of a shard sends messages to the others, and a message creates an empty replica. A founder that had
such a replica no longer founded the group when it learned of the placement. If the first then failed, the other two waited for its log.

**Fix.** A founder also founds the group if its replica has never had a log in this process.
`TestClusterStartsWithoutAFounderThatFailsDuringCreation/node0_after_63ms` failed in 11 to 18 of 100 runs, and in none of 150 afterwards.
