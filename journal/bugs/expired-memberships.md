# The export counted delivered traces as expired

**Symptom.** `flowdedup_export_expired_traces_total` included traces that another group delivered, but only if the leader had not listed them before they expired.
The number of lost traces [cannot be exact in bounded state](export-ranges.md).

**Change.** The definition changed. `flowdedup_export_expired_memberships_total` counts each addition that expires before the export has sent it or left it to
another group, whether or not the leader had listed it. No lookup in other shards follows an expiry any more.

Counting every unsent addition would be simpler, but a healthy export leaves an expiring trace to a group that retains it, and `status` would report that as a skip.
Marking such an addition as passed before the expiry is unsafe, because the other group would take that for a delivery. So the leader remembers what each flush has
delegated until the cursor has passed it. That also removed the flush's wait for the worker, and with it the wrong counts during a long `Retry-After`.

**Limit.** The delegation is not replicated. A leader that takes over between an expiry and the next commit of the cursor counts those memberships.

**A base URL.** `https://HOST/otlp` got no `/v1/traces`. Always appending it, as the Collector does for its `endpoint`, would have stopped every working export to a
vendor's own path at an upgrade. So the URL is tried as given, and extended after a 404.
