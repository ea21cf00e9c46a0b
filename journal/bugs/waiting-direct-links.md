# Waiting direct links truncated a group, or stopped sealing

**Found by** independent tests of link groups and of large requests.

**Symptoms.**

1. Two batch consumers linked to the same 60,000 producers. The representative's links waited for a nearer window, and its group was
   truncated at 60% of `max_group_traces`.
2. A representative with 320,000 links was stored from a backlog. The link worker then proposed a command of 20 MB at every retry, and
   no later bucket was sealed, also after restarts.

**Cause.** A deferred task reserved room for waiting direct links by listing its member once for each link. The reservation was added
to the member count although the same targets were joining through another path, and a group that seemed full was truncated. The
list also grew without a bound in one command.

**Fix.** A task lists its member once, and the reservation is the number of the representative's link targets. That is an upper bound,
so it truncates nothing: an indirect link that only has reserved room waits until the direct links are final. A target of the
representative that another path reaches first joins at once, and is no longer charged to `max_bucket_linked_traces`.

An exact reservation was rejected, because it needs a lookup of every target's windows for each plan. Making all indirect links wait
was rejected too: it would move the work of every such group to the last 75 s before the deadline.

The scan had one more unbounded command, the tasks of a trace that is in very many groups. It now commits those in parts.

**Tests.** `TestWaitingDirectLinksAreCountedOnce`, `TestBackloggedRepresentativeWithManyLinksIsSealed`, and for the new wait
`TestAwaitedTargetWaitsForDirectLinks`.

**Cost.** One row lookup for each indirect member beyond the first 1,000 of a group with a waiting direct link. In a group near its
limit, some members join later, within the deadline. During an upgrade, a leader of an earlier release reserves room for one link only.
