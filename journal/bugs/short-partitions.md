# A short partition left torn traces unmarked

**Found by** a developer who read the code for [short pauses](short-pauses.md), and reproduced on five processes (`short_partition_announces_torn_flow`).

**How it showed.** The metadata leader was cut off for 3.5 s, and a client timed out after 3 s. No node was marked down, and the rest of that trace was announced as a new flow.

**Cause.** A new leader gives every member 5 s to find it, and the previous leader was back by then. That process had neither paused nor seen a request.

**Fix.** A node that has received no state for 1.5 s pings the metadata voters. If no majority answers in a further 1.5 s of its own running time, it records a refusal
from its last contact on. The frontier waits for that result. Counting missing heartbeats alone was rejected, because a slow disk or an election would mark records.

**Tests.** `TestPartitionThatMarksNoMemberDownCountsAsRefusal`, `TestShortPartitionOfTheLeaderAndANonVoterCountsAsRefusal` and the script failed without the fix.
`TestStalledCommitsAreNoPartition` checks that slow disks mark nothing.

**Cost.** One timer for each version of the state, and up to three pings per node every 1.5 s while commits stall. Marks last until 7.5 s after the partition.
Records are also marked if two voters are unresponsive for 1.5 to 3 s at once.

**Limits.** A partition under 3 s marks nothing (`TestPartitionOfASecondWithAnAbandonedRequestCountsAsRefusal`, an expected failure). From 48 nodes on, only the voters ping,
so that an election stays fast (`TestShortPartitionOfANonVoterOfALargeClusterCountsAsRefusal`, an expected failure). No node can detect a fault that affects only a client's route.
