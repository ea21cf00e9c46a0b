# A link means both adjacent windows

## Problem

A link meant its target's nearest window. Which one that is stays unknown for up to a lookback, so links waited: in deferred tasks, in provisional
groups with stored edges, and with capacity reserved in their groups. That took about 700 lines and up to one more lookback of streams.
[No wait could be exact](bugs/nearest-window.md), because the bucket's deadline comes first.

## Options

| Option | Assessment |
|---|---|
| Document the wait of 45 s | Deletes nothing, and a link's meaning still depends on timing. |
| Only the latest window at or before the source | Loses every forward link, and the link of a consumer that arrives just before a reused ID. |
| That window, and the next one within a lookback | Chosen. The nearest is always one of the two. This is a changed definition, not a fix. |

## What follows from it

Windows of one ID are at least G = window + lookback apart. So a link means every window within a lookback of its source, whatever other windows
exist, and an outgoing link needs only the ordinary lookup. Only an incoming link whose source is at least G younger needs proof that no window lies between.
That comes from a lookup that reaches back by G, and from the shards. The method for the nearest start is now served only for leaders of format 5.

I expected to keep the deferral of a representative that is ahead of the link cursor. It is unnecessary: its watch covers every start from the cursor
to a lookback after the source. A watch must therefore add all windows in a scan's range, and not only the first.

**The cost that I missed.** The next window can open within a lookback of the source as soon as the link spans one *window*, where the old rule needed G/2. So with
a consumer lag of over 30 s every producer has a watch, and each step of the cursor looked it up again, 15 times with the defaults. A watch now has its earliest start too.

## The state of format 5

A provisional group holds traces whose streams are gone. Under the new definition each pending link is final, so a link worker first turns them all into edges,
gives the targets' groups a task, and resumes the deferred tasks. The provisional groups stop growing: their tasks finish without effect, and the new tasks take
the lowest anchor of the shard, so the real groups follow the remaining links themselves.

After a rollback, an old leader could add a pending link to such a stale group and miss the traces behind it. The alternative was to keep the code that grows provisional
groups. Instead the same command raises `ProvisionalAnchor` past their buckets, for which the old code already falls back to deferred tasks.

## Evidence

- `TestGroupsCoverGuaranteedReach` has the new definition as its lower and its upper bound.
- `TestWaitingLinksOfFormatVersion5JoinTheirGroups` opens disks that 43a59d3 wrote. Without the stored edges, it misses four traces.
- `TestWaitingLinksSurviveARollingUpgradeAndItsRollback` exchanges real binaries seven times while links are pending.
- Once, the link worker of 43a59d3 was compiled beside the new one, and each restarted node drew one of them at random. In 200 seeds with crashes and failing
  lookups, every group had all traces that both definitions require.
