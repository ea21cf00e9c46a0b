# Two emptied replicas continued from a third that was behind

**Problem.** On three processes, one was stopped for 30 s, and the other two then restarted with empty disks. The cluster reported `OK` by itself.
686 records that had been readable were gone, in marked buckets, and a confirmed `config set --retention 30d` was 7 days again, without a mark.
If the two disks were only unmounted, they came back as old disks and were overwritten. The specification lets a group give up committed
entries only on `declare-lost`.

**Rule.** A group waits while its emptied voters are a quorum, as it already did for three emptied or two damaged replicas. A voter is emptied if it has no
log and its store ID differs from the membership's. The wait ends when a disk returns, or with the command that `status` names.

| Option | Why not |
|---|---|
| Continue, and mark the buckets | A setting has no mark, and the unmounted disks are still lost. |
| Wait only if the third replica is behind | It cannot know. Even a leader may have been replaced while it was cut off. |
| Count every voter without a log | Tried first. A founder can get a message before its placement, and then copies its first log, so new clusters elected no leader. |

**Cost.** Two emptied disks need an operator also if the third replica is current.

**Limit.** A rolled-back replica equals one that is behind, so two of them still continue by themselves.

**Tests.** `TestEmptiedQuorumLosesEntriesOnlyAfterTheDeclaration`, `TestEmptiedQuorumLosesNoEntryIfItsDisksReturn`, and
`TestRunbookGroupWithTwoEmptiedReplicas` on processes.
