# A flow with an external parent was never new

**Found by** a review of the documents against the specification, and by an independent check whose expectation was loosened.

**Symptom.** A lone client span `GET` whose parent was lost has the fingerprint of a server span `GET` under a browser's `traceparent`.
After a record of the fragment, no record of the flow was `new`.

**Cause.** The flow's first whole bucket counted records that are never announced.

**Fix.** Such a record counts like a partial one.

The loosened check concerned a client and a server span that share the orphan's ID. The answer `false` is right: the client's parent is in
a traced process, so the trace is torn. A test now requires that answer.

**Still open.** If a fragment is the representative of a bucket, the flow's traces in that bucket are its repeats, and are not announced.
Putting the kind into the fingerprint would store two representatives of what the specification calls one flow. Setting the flag from a
later trace would change `new` in a record that has been read.

**Tests.** `TestFlowIsNewInItsFirstRecordWithAnExternalParent`, `TestSharedSpanIDHasAnExternalParentOnlyIfAllItsSpansAreEntries`, and
for the open case `TestExternalParentBehindAFragmentIsAnnounced`.

**Cost.** Storing a recurring fragment reads its entries in all segments of the flow table, not only the newest.
