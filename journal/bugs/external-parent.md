# A flow with an external parent was never new

**Found by** a review of the documents against the specification, and by an independent check whose expectation was loosened.

**Symptom.** A lone client span `GET` whose parent was lost has the fingerprint of a server span `GET` under a browser's `traceparent`.
After a record of the fragment, no record of the flow was `new`.

**Cause.** The flow's first whole bucket counted records that are never announced.

**Fix.** Such a record counts like a partial one.

The loosened check concerned a client and a server span that share the orphan's ID. The answer `false` is right: the client's parent is in
a traced process, so the trace is torn. A test now requires that answer.

**Tests.** `TestFlowIsNewInItsFirstRecordWithAnExternalParent` and `TestSharedSpanIDHasAnExternalParentOnlyIfAllItsSpansAreEntries`.

**Cost.** Storing a recurring fragment reads its entries in all segments of the flow table, not only the newest.

## A fragment in the same bucket

**Symptom.** If a fragment won a bucket's claim, the flow's traces in that bucket were its repeats, and were not announced.

**Cause.** Only the representative decided `external_parent`. A claim did not carry it.

| Option | Assessment |
|---|---|
| The kind in the fingerprint | Two representatives of what the specification calls one flow |
| Store a fragment only after its bucket has ended | Every node keeps its streams for a whole bucket, and an overload's fragments all become due at once |
| Set the flag from a repeat | Chosen. Like the counts, it is final once the bucket is sealed. |

**Fix.** A report prefers a trace with an external parent, and flags its claim. A shard queues one such losing claim for each flow and
interval, unless the winner had the flag. The leader drops those that a refusal may have torn, and the replicas then update the header and
the flow. If the record is not stored yet, a row keeps the flag for it. A batch of incomplete shapes now ends with its bucket, so that the
next bucket's record is not `new` as well.

The new test showed a related bug: a large fragment counted as its flow's first whole record, so the flow was never `new`.

The verifier required the flag to equal the representative's. It now accepts a further flag only if a generated trace of that flow and bucket has one.

**Tests.** `TestExternalParentBehindAFragmentIsAnnounced`, `TestRecordHasAnExternalParentIfAnyOfItsTracesHas` and
`TestRepeatThatMayBeTornGivesNoUnmarkedRecordAnExternalParent`.

**Cost.** It needs format version 5. `external_parent` and `new` of a fragment's record can become true until its bucket is sealed. A flagged
claim takes 2 more bytes, and a shard makes up to one more commit in an interval.
