# The export sends a trace again after its first group has expired (open)

**Found by** a developer who reran the history of [the loss in expiring groups](expiring-group-export.md) after its fix.

**How it showed.** Three nodes had a retention of 50 s, buckets of 5 s, many links and a healthy backend. In three runs, 13, 15 and 42 of about 2,400 traces were sent twice.
None was lost.

**Cause.** The only evidence that a trace was sent is its membership in the group that sent it, and the expiry removes that. A log of every selection showed three orders:

| Order | The second group |
|---|---|
| It takes the trace after the first group's removal. | Finds no earlier membership. |
| It has the trace, but reaches it only as the first group is removed, as behind an addition that has not settled. | Takes over, since a cursor also passes an addition that has expired unsent. |
| It is in the same bucket, and its shard flushes that bucket later. | Finds no earlier membership. |

The fix of the loss made this more frequent, because a group now sends its last members just before its removal.

**Attempt.** Each shard kept a flushed bucket for one more retention interval and 2 s, so that the other shards still saw its memberships. Three runs had 0, 1 and 8 duplicates
and no loss. It was not adopted. It cannot cover the first order, and by the code it can bring the loss back: a group to which a trace was delegated waits for the
first group's removal. With buckets of 10 s or more, that can take an interval of 10 s and the delay of 12 s, while its own flush ends after 20 s.

A full fix needs a replicated record of the delivered traces that outlives their groups, with a lookup in every shard. That is a new format, and was not tried.

**Tests.** `TestTraceThatJoinsAGroupAfterItsFirstHasExpiredIsSentOnce` and `TestTraceThatSettlesAfterItsFirstGroupHasExpiredIsSentOnce` are expected failures.
Both pass without the expiry.
