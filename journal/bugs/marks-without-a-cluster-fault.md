# One client, or a planned removal, marked every record

Model testers found the first two on real processes. The third was a documented limit.
Each event set `may_be_partial` on all records of 105 s, although the cluster had no fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 3 s of packet loss at one agent (`one_delayed_agent_marks_all_records`) | TCP delivered an attempt after its arrival deadline, which counted as a refusal | It is `abandoned`, like a direct client's request that has timed out | `TestRequestPastItsArrivalDeadlineIsAbandonedAndRecordsNoRefusal` |
| `node remove` with direct clients (`node_removal_marks_all_records`) | `IsLeaving` stopped the streams while the servers still finished their requests | The streams stop once the ports have closed | `TestLeavingWriterAppendsUntilItsPortsHaveClosed` |
| A client without a credential fills an OTLP port | Every connection that the port closed was a refusal | It is none if the address keeps other connections, and has sent an authorized export on none of them | `TestClientThatFillsAPortWithoutExportingRecordsNoRefusal` |

The first fix went too far, as a model tester showed: nodes that paused for 2 s also rejected attempts as late, and tore traces without a mark. A late attempt is a refusal again if the node
had it in time, or was paused at its deadline (`TestProcessMissesOnlyTheDeadlinesInItsPausesAndQueues`, `TestRequestThatTheNodeDelaysPastItsArrivalDeadlineRecordsARefusal`).
It counts from the attempt's start, except for a part that is final already. Counted from the rejection, it left the first torn trace unmarked.
A wait for admission that ends just after the deadline still marks nothing, because the node reads the payload only then.

The port still marks when it closes an address's only connection, or one of an address that exports. That address may be a proxy, whose closed connection had other clients' spans.

Cost: a removal waits up to the shutdown timeout longer, and a connection takes one lock at its first export.

## Still open

These mark too much, and never too little. No fix was built.

| Case | Why it stays |
|---|---|
| A slow upload is refused for lack of memory (`slow_upload_refuses_others`) | That is a refusal by the node, and can tear any trace, because its trace IDs are unread. A saturated network looks the same, so omitting the mark would lose a required one. A fix must avoid the refusal, by keeping slow uploads on disk. |
| A node stops in order during a service limit (`TestOrderlyStopDuringALimitMarksNoOtherTrace`) | Its Bloom filters end with it. Filters on its disk would not help while it is down. It would have to pass up to 128 MiB to a peer before it exits, and the metadata would have to record that. |
| The filters' false positives, 4% to 21% of the records | They follow from the memory budget. |
