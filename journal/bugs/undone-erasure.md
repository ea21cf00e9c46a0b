# A loss of the metadata undid an erasure

**Symptom.** All metadata replicas were destroyed or rolled back, and the other nodes restarted. An erasure, a change of `mask` or a keep rule from the last seconds
was gone afterwards, so reads returned the erased values again.

**Causes.** There were four.

| Cause | Fix |
|---|---|
| The [copy of the state](lost-metadata.md) is up to an interval old, and the cluster record, which overrides it, lacked these three fields. | `control.Overrides` has them. |
| A node stored its record up to a second after the command had been confirmed. | The command returns once each reachable live member has synced it. That holds for all settings and service limits. |
| The recovering leader applied the newest record to the copy, and then its own, which could be older. | It applies one record: the newest of all members that answer. |
| A rolled-back replica skips the check of the witnesses once two others have passed it. If it then led, it had not fetched the newer record, and noticed no rollback. | The first leader after a stop asks the voters for their records. |

**Tests.** `TestStaleCopyKeepsALaterErasureKeepRuleAndMasking`, `TestOneMembersRecordKeepsAnErasureKeepRuleAndMasking` and `TestConfirmedChangeIsInTheClusterRecordOfEveryMember`.

**Cost.** A command waits for one synced write on each member, and for 1 s if one does not answer. The record, which discovery responses carry, grows by the erasures, so by 1 MiB at most.

**Limits.** A change is still lost if every remaining node was unreachable at its time, or if the whole cluster is restored from an earlier backup.
