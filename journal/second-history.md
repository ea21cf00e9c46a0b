# Spans that were acknowledged outside the cluster's history were discarded

**Found by** a review of the documents against the promises.

**Symptom.** Founders that were restored together, and nodes that were declared lost while they were only cut off, acknowledged spans.
When they met the cluster they exited. The spans were never stored, and their buckets were not marked.

**Cause.** Such nodes cannot be kept from acknowledging: they see exactly a power loss, or the failure of one other node. Nothing
read their logs afterwards, and a restored founder deleted them when it rejoined.

**Fix.** A process that the cluster stops compares its last state with the cluster's. It moves the logs that the cluster lacks to
`orphans/`, has their arrival times marked as lost, and resends them. It starts at the cursor of the time of the partition, so that
finished traces are not counted again. A later start continues an unfinished transfer.

| Option | Outcome |
|---|---|
| Adopt the streams with their epochs | Their buckets are sealed, and both histories use the same stream IDs. Not built. |
| Write files for `flowdedup send` | The spans would depend on an operator who reads the log. Not built. |
| Resend like a client that retries | Chosen. |

**Tests.** `TestFoundersRestoredTogetherResendTheirSpans`, `TestNodesDeclaredLostWhileCutOffResendTheirSpans` and
`TestLostNodeKeepsItsSpansUntilTheClusterAcceptsThem`.

**Costs.** The spans count in a later bucket. A trace that was being decided at the start of the partition can count twice. A sealed
bucket can gain `may_have_lost_spans`. The node exits later, by the time of the transfer.

**Open.** A second history with a quorum releases its logs after `window + lookback`, and its stored records are not merged
(`TestLostNodesResendSpansOlderThanTheirLogs`). Keeping logs while a member is down would let one failed node fill all disks. A process
resends only its own streams, because it cannot tell which of its predecessor's the cluster has finished.
