# A replaced claim left a wrong `first_seen`

**Found by** an independent tester, as one wrong `first_seen` in a history with the loss of two disks. That history was not kept. A developer found this
cause by reading, and showed it in a test, but not on processes.

**Cause.** In a backlog, a batch of claims covers several buckets. If the trace of a flow's first claim had lost spans, its replacement was queued for the
next batch, while the flow's claim in a later bucket was stored at once. That record took its own bucket for the flow's first.

**Fix.** A batch that finds a lost claim is repeated without the buckets that follow the claim's.

**Test.** `TestReplacedClaimInABacklogIsItsFlowsFirstRecord` failed without the fix.

**Cost.** Such a batch fetches its traces again, and the metric of lost traces counts them again.

The same history had marked buckets whose `trace_count` exceeded the sum of their records. That is expected if all traces of a flow have lost spans:
they are decided and counted, but none can be stored. The test checks that count, and docs/api.md now describes it.
