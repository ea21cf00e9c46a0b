# Two releases applied one command differently

**Found by** an independent test of rolling upgrades and rollbacks.

**Symptoms.** After a rollback, or after an old node had received a snapshot, groups lacked the targets of waiting links, and large
representatives were never stored. A plain upgrade made the export skip linked traces. No bucket was marked.
Without any rollback, an old node that restarted with an empty disk made the second release lose 18 of 60 large representatives, and this one none.

**Cause.** The second release changed the registry's state machine at format version 3, in two ways that seemed harmless in isolation.

1. The first release creates a state row with version 1, raises it with the first deferred or large task, and takes those queues for
   empty until then. The second release dropped the raise together with that check. An old node that loaded its row saw no tasks.
2. The second release sorted a command's growths while applying it. The replicas therefore numbered the same additions differently,
   and the export cursor is such a number.

**Fix.** The raise is back, also for the first pending link, which a comparison of the two sources showed. Version 3 is applied in
the order of its command, and a leader sorts before it proposes, so replicas of both releases agree with it.

**Limit.** A command does not name the release that proposed it. At version 3, this build follows the first release, so it can differ from
the second, as the first does. That takes a cluster that has not finished its upgrade to the second release. Additions that the
second release has already numbered differently are not renumbered.

**Tests.** `TestStateOfVersion1IsRaisedByTheRowsThatItLacks`, `TestAdditionsOfVersion3HaveTheOrderOfTheirCommand`, and
`TestReleasesWriteEqualRegistryRows`, which compares the rows of real binaries. It fails on the sorted growths, and on a planted bug that
stores marks at version 4.

**Cost.** None.
