# A torn trace was announced if its whole flow was not stored yet

**Found by** an independent test of the [marks for a silent node](silent-node.md) (`fragment_of_concurrent_flow_announced`). It also
suspected a change of the identity settings, after which no stored flow has the new labels.

**How it showed.** While a node was paused, 8 of 8 traces that were torn 20 ms after the first whole one were `new`.

**Cause.** The search for a whole flow ran before a record was committed. It saw neither that batch, nor those of the other shards,
nor the rest of the bucket.

**Fix.** Near a silence, a record that would be new is stored with a mark and a task at its bucket's end. That task waits until every shard
has stored the bucket, searches, and removes the marks of the flows that are no fragments. A repeat with an external parent takes the same path.
A flow's next record is also marked while the task waits, or both would be new.

Two other designs were rejected. Marking an announced record later takes back a `new` that a client has read. Waiting before the commit
deadlocks, since the whole flow is new too, and would delay the representatives.

The first version failed `TestTruncatedFlowHidesNoFlowOfAnotherRootDuringASilence`, because a flow now finds itself. The search skips
its fingerprint, and its own shard's filter asks for parts that were added twice.

**Tests.** These failed without the fix: `TestFragmentIsMarkedIfItsWholeFlowIsFirstStoredInTheSameBucket`,
`TestTornRepeatIsMarkedIfItsWholeFlowIsFirstStoredInTheSameBucket` and `TestFragmentIsMarkedAfterAnIdentityChangeDuringASilence`.

**Cost.** While a machine is silent, a new flow is listed as possibly partial until its bucket ends, which is up to 10 minutes by default.
A reader of an unsealed bucket sees that mark disappear, which an independent history checker reported.
Two new flows with truncated shapes and the same root mark each other. A shard's filter has 512 KiB instead of 256.

**A later report.** An independent test saw torn traces announced after a node was killed during a hung disk read. Such a process keeps its
sockets, so it is silent. In three reruns of that fault, 22 torn traces were `new`, and none had a stored trace of its flow that contained it by its
bucket's end. That is the open case below.

**Still open.** If no whole trace has arrived by the bucket's end, the cluster has received exactly what a real new flow would send. Only
marking every new flow would catch that (`TestFragmentOfAFlowThatHasNeverArrivedIsMarked`). A flow that is stored only under earlier
identity settings does not count either (`TestFragmentOfAFlowThatIsStoredOnlyUnderARemovedRuleIsMarked`),
unless only [rewriting rules were added](marks-after-renames.md). Shapes have rewritten labels,
so a comparison would have to rebuild them from the spans under each retained set of rules, which was not built.
