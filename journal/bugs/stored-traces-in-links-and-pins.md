# Links and pins could not use a trace that was already stored

Model testers found both on real processes, without faults.

| Symptom | Cause |
|---|---|
| A refund's record listed its stored payment in `unresolved_links` (`link_to_stored_trace_stays_unresolved`) | Targets came only from the logs within `lookback`, or from the archive |
| A pinned refund disappeared with the older group of its payment (`pinned_linked_trace_expires_early`) | After the lookback, a pin of any stored trace wrote only its list entry |
| For one `window` after the lookback, `trace` read a repeat that `pin` refused | The pin counted the lookback from the window's start |

Invariant: a record holds its own copy of each trace that it needs, and any shard can be the source.

## Fix

- `registry.Client.CopyTraces` copies stored traces into a writer, as reads show them, so without erased content. A trace in a lost block is skipped.
- The passes that follow links into the archive now run without an archive too. They choose among the archived and the stored windows, and copy those that the archive does not supply. They keep their budget, and hold no cursor.
- A pin of a released linked trace enqueues a claim, which is served by a copy. While an erasure still searches for late spans, such a pin gets 503, because the copy could escape it.
- `explain` asks every shard for a trace's late mark, because a copy can outlive the group that has it.

All of it needs format version 7.

## What failed

Taking the latest stored window of the target's ID was wrong on 2 of 12 seeds of `TestGroupsWithPostponedMembersCoverGuaranteedReach`. A later window had been dropped as a repeat, and the link worker knew it when
the source opened, but it was released before the pass. That knowledge survives in the other direction: the source is missing from the stored window's first group. The pass now checks this.

## Bugs of the fix

A model tester found these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a chain of job runs, no run ever expired (`link_chain_defeats_retention`) | Each new group copied the copies of the previous one | No window from before the expiry horizon is copied, so a link to it stays unresolved even while a copy is readable. Also allowing it for a recent source ended the chain too, but let new links keep one trace for ever. | `TestLinkCopiesNoTraceBeyondTheRetention` |
| A link to a stored trace stayed unresolved without a reused ID (`stored_link_judged_superseded`) | The source was missing from a group that had copied the target after the source opened | Such a group proves no later window | `TestGroupThatHasCopiedAWindowSupersedesNoLinkOfAnEarlierSource` |
| `explain` stopped warning of a copied trace's late spans (`copy_loses_late_warning`) | Late marks expire with the trace's own bucket | A pass that copies asks the shards for the marks, and stores them under the copy's bucket | `TestCopiesKeepTheLateMarkOfTheirTrace` |

## Still open

A source joins the groups of an older stored window if the window that it means was dropped and is forgotten, even with an archive (`TestSourceJoinsNoStoredWindowThatAnArchivedOneSupersedes`). Without an archive, nothing knows the later window.
With one, every such link would need a search of all periods between the two traces, on the path that sealing waits for. Members cannot be removed afterwards.

A model tester found that a group which keeps gaining recent members follows one link of a stored chain in each period (`growing_group_follows_one_link_per_period`, `TestRecentMembersDelayNoChainOfStoredTraces`).
The progress of a group is a prefix of its members, and a pass stops at the first that is too recent. No fix was built. Passing that member without advancing the prefix would search the dangling links behind it again in each pass,
and spend the bucket's budget. A fix needs a second progress marker.

## Cost

A group with an old stored target stores that trace again, and so can keep it beyond the retention of its first bucket. Each commit of links writes 24 bytes for each group.
On three nodes at 60,000 spans/s, with links in 10% of the traces, the passes and their lookups took 0.25% of the CPU time. With a tenth of those links older than the lookback, they took 1.9%. Each figure is from one profile.

A pass follows one link of a path. One chain of 3,000 stored traces kept a shard at 20 passes a second, which cost 0.35 cores, and a bucket's budget would last 80 minutes of that.
So after a burst of 1,000 passes, a shard starts one a second (`TestLongChainOfStoredTracesIsFollowedAtALimitedRate`). That applies to archived chains too.

## Tests

`TestStoredTargetsAndTheirLinksJoinWithoutAnArchiveAndOutliveTheirBuckets`, `TestStoredWindowJoinsOnlyIfTheLinkMeansIt`, `TestNoLinkStaysUnresolvedWhoseWindowIsStored` (seeded),
`TestPinOfAReleasedLinkedTraceOutlivesItsGroup`, `TestTraceCanBePinnedUntilALookbackAfterItsWindowHasClosed` and `TestLinksAndPinsCopyStoredTracesWholeAndErasuresReachTheCopies`.

`TestLinkMeansBothAdjacentWindows` required that a stored window beyond the lookback stays out, which contradicts the specification, and failed once that window joined.
Requiring it to join failed too, in five of five runs: in those the link's later window had joined, and the group then has no unresolved link to follow. That gap is open (`link_omits_older_stored_window`), and the test asserts neither.
`TestLinkBringsItsOldStoredWindowBesideALaterOne` is its expected failure. No fix was built: the pass skips groups without an unresolved ID, and would have to read the links and memberships of every linked group, or keep a second count for each.
