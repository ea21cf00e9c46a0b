# Round trips of link work delayed sealing on a slow network

**Found by** a developer, with seed 370 of the simulation, which has small pages and up to 15 ms of latency.

**Symptom.** Link work for about 7,000 members took 250 s, in 9,000 sequential round trips.

| Cause | Before | Fix |
|---|---|---|
| A page of incoming links ended at the limit on the skipped links of other targets, often empty. | 4,209 round trips, 105 s | The owner releases its lock at that limit and continues, until the page is full or the call has taken 2 s. That left 147 round trips, and 128 s of link work. |
| A level read its incoming links only after the targets of its outgoing ones. | Then 1,251 round trips, 36 s | Both are requested together. The order of admission is unchanged. |

The bucket's link work now ends 105 s after the bucket. What remains is a few round trips for each of about 750 plans. A plan holds a
weight of 50 in this simulation, and at least 6,144 in the product.

**Tests.** `TestGroupsWithSecondWindowsAreSealedOnASlowNetwork` and `TestLinksBehindThoseOfAHubAreFoundOnALaterPage`.

**Cost.** One query can use a call's whole 2 s, after which the other queries need another call. No format changes.
