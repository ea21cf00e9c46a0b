# A link joins a farther window if the nearer one opens late

**Found by** an independent check, which called the wait of 45 s a chosen margin and not an impossibility.

**Symptom.** A source at s links to an ID with a window at a. The ID opens again at b, which is nearer, after the link has stopped waiting. The
group then has both windows. No member is missing.

**Cause.** Three promises conflict. Let E be the end of the source's bucket.

1. If the ID never returns, a must be a readable member by E + 120 s, also if one machine fails at any moment.
2. A group never loses a member.
3. If b opens before 2s - a, then a must not be a member. With the defaults, that can be as late as E + 300 s.

The histories with and without b are equal until b. So whatever the implementation, there is a time T at which it decides to join a, and every
b between T and 2s - a breaks 2 or 3. `TestLinkMeansOnlyANearerWindowThatOpensAfterTheDeadline` shows such a b after E + 120 s.

T is well before E + 120 s. The decision needs proof that no span of the ID arrived before T, on any node. A machine that fails just before T
withholds that proof until its streams are sealed and its partitions are replayed. With the defaults, the cluster allows 60 s of such lag before it
refuses spans, so T is at most E + 60 s. That bound follows from this design's failover time, unlike the one at E + 120 s.
The link cursor moves in steps of 20 s, and the wait ends at its first stop from E + 45 s on. With the defaults, T is E + 50 s.

| Option, not built | Assessment |
|---|---|
| An extra stop of the cursor at E + 60 s | Corrects 10 s of the 250 s, including the case of `TestLinkMeansOnlyANearerWindowThatOpensAfterTheWait`. It leaves no time to store the members after a failure. |
| A longer wait while the cluster is healthy | The failure can come after the wait was extended, which breaks 1. |
| Join a at E + 120 s, from a provisional copy | The shard's leader can fail at that moment too. Every later b remains wrong. |
| Remove a when b opens | Breaks 2, for a trace that may have been read and exported |

**Fix.** No full one is possible. An extra member does less harm than a missing or a late one, so the wait is unchanged.

**Cost.** None.

**Later.** [The definition changed](../adjacent-windows.md), and the wait is gone.
