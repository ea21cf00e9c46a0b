# Slow or idle clients blocked the others

## Downloads

Found when the [read budget](../read-budget.md) was built. Two slow but steady downloads held the budget of a 1 GiB node, so every other scan
failed for as long as they ran. Only a stalled client was dropped.

Dropping every slow client would keep a download over a slow link from ever finishing on a busy node. Instead, the first read in the queue
may take the pool's one overdraft after 2 s. Only a slow client that holds the overdraft is dropped, and only while another read waits.
The test is `TestSlowDownloadsDoNotBlockOtherReads`.

Cost: behind slow downloads, reads run one at a time and wait 2 s each. The memory bound is unchanged.

## Uploads

Found by an independent test (`stalled_uploads_refuse_others`). 80 uploads that stopped after 900 kB made a node refuse every request for 30 s,
and the refusals marked every new flow. The lower limit for slow uploads applied only to their further memory.

A request that lacks memory now evicts uploads that have lasted a second, stalled ones first. Large and slow requests evict only stalled
ones, or two would keep evicting each other. An eviction counts as a refusal, and so marks records, unless the upload had stalled on a node
without a backlog. A fixed share for uploads was rejected: every request starts as one, so a full share refuses all the same.
The tests are `TestStalledUploadsYieldTheirMemory` and `TestEvictionOfAProgressingUploadIsRecordedAsRefusal`.

Cost: two more locks of a shared mutex for each request. In their first second, uploads look like any burst and can still fill the budget.

A review of the promises found that a gRPC upload's timeout was `DEADLINE_EXCEEDED`, which means that a request may be saved. It is now
`UNAVAILABLE`, as over HTTP (`TestUploadThatTimesOutIsUnavailable`). `TestRequestThatStallsWithinAFrameTimesOut` expected the wrong code.

## Connections

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An independent test opened 21,000 idle connections, and the node exited with "too many open files" (`idle_connections_stop_node`). | The limits of the ports ignored that on descriptors. | Each OTLP port gets at most a quarter of them, the API an eighth, and peer handshakes a sixteenth. | `TestConnectionsLeaveDescriptorsForTheNode` |
| A security review noted that one client can occupy a port. | A full port refused whoever came next. | A full port closes the newest connection of the address that has the most. | `TestOneClientCannotOccupyAPort` |
| An independent test filled a port, and the torn traces of further hosts were announced as new (`full_port_tears_traces_unmarked`). | Closing a connection recorded nothing. | It counts as a refusal, with a warning once a minute. | `TestFullPortRecordsARefusal` |

Cost: fewer connections below 131,072 descriptors. A full API port closes a connection instead of leaving it in the backlog.
Clients behind one proxy still count as one. A client that keeps overfilling an OTLP port marks every record, even without a credential:
the node cannot know what a closed connection would have carried.
