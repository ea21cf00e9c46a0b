# A group lost a member behind a pending link

**Found by** an independent test of link groups.

**Symptom.** A group of four traces lacked the last one, without any mark. Unrelated links had filled the shard's provisional
group, and over 8,192 other members got a task in the cursor step that made the group's pending link final.

**Cause.** A full provisional group leaves a deferred task whose old anchor keeps the remaining traces in reach. The task of the
final link had the scan's new anchor, and got the old reach only while that deferred task existed. One traversal takes 8,192
members, oldest anchor first, so an earlier traversal finished the deferred task.

**Fix.** The task of a final link takes the lowest anchor of the shard's link tasks, so its reach no longer depends on the batch.

**Test.** `TestFinalLinkKeepsItsReachBehindOtherTasks`. Its first version passed without the fix: the other members were not
leaves, so their tasks happened to keep the old anchor.

**Cost.** Streams are retained until that task has run, which is at most one cursor step longer. No format change.
