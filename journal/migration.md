# Migrating formats 3 and 4 instead of running them

## Problem

Until every member was upgraded, the build behaved like the first or second release, including their bugs. Ten known bugs existed only
in that period, and about 80 checks of the format version in 53 files selected the old behaviour.

## Options

| Option | Result |
|---|---|
| Fix each bug at the old versions | Several cannot be fixed, because old replicas drop the fields that a fix needs. |
| Require an upgrade through `43a59d3` | No code, but two upgrades, and an old backup could not be restored. |
| Rewrite the directories with a command | About 40 million headers to rewrite, and undecided logs still need their readers. |
| **Keep the readers, and raise the version before anything runs** | Chosen. It removed about 840 more lines than it added, and costs one restart of the whole cluster. |

## Design

- The leader commits the raise as a snapshot, before it answers a heartbeat. A node's state comes only from heartbeats, so no
  code sees a version below 5. A snapshot also removes the differences between replicas of different releases.
- It raises to 6, not 5. At 5, a member that is down would keep the new features off.
- A node that awaits the migration sends peer protocol version 4, which earlier releases reject, and refuses version 3. A restarted
  cluster waits for every member that was up, so a mistaken rolling upgrade migrates once the last old node has stopped. Checking the
  seeds once at the start would have missed an old node that starts later.
- A node without a record cannot know which protocol version to send. Callers without a cluster ID are therefore accepted, and a node
  with a damaged record adopts the version of its callers.

## No pass over the flows

The plan had a resumable pass that stored each flow's first announced bucket and rebuilt old shapes. Three tests on the real binaries
showed that all three of its bugs remained under the subset rule. None needs stored state:

| Bug | Fix | Cost |
|---|---|---|
| A shape lacks an ignored leaf that shares its span ID, so a torn trace was `new` | The shape index builds the shape again from the representative | One trace read for each such flow at each load of the index, until the flow recurs or expires. Not measured at scale. |
| A truncated shape names no omitted service, so unrelated flows were its subsets | The same | The same, for large traces |
| Old fragments counted as a flow once a later record announced it, which changed a final `changes` | The read finds the first announced record | About two header reads for each such flow of version 3 |

A stored shape would have needed a flow entry without runs, which a merge drops, or one with runs, which races with the writer of claims.

## What remains

The old releases keep no copy of the metadata outside its replicas. If those are destroyed or rolled back before the migration,
nothing can recover or detect that.
