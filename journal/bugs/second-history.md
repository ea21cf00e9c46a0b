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

## Restarts and released logs

**Found by** the developer of the first fix.

**Symptom.** A node that restarted before it met the cluster resent nothing, and no bucket was marked. After `window + lookback`, the
spans were marked but lost.

**Cause.** Only the process's memory held its history, and the cluster did not record where it had parted from that. A second history
with a quorum releases its logs like any cluster.

**Fix.** Histories can part only where one of them gets a new leader. Each leader and each forced recovery therefore adds a term with a
random ID, the cursor and the last stream ID to the state. A node stores the terms and its own streams in `history`, and compares them with
the cluster's when it joins or is stopped. The cluster lacks the streams after the last common term, and those whose holders it has
declared lost. While a member is down, a writer moves its released logs to `retained/`, within a quarter of its free space.

| Option | Outcome |
|---|---|
| Store the process's last state, and compare as before | An old disk whose follower has since been removed would resend finished spans. Not built. |
| Mark everything from the removal to the restart | A node that only crashed would mark intact buckets. Not built. |
| Hold back the release of all logs while a member is down | One failed node would fill all disks. Not built. |

**Tests.** `TestLostNodesResendSpansOlderThanTheirLogs` and `TestLostNodesThatRestartHaveTheirSpansMarked` were expected to fail, and the
second now also requires the spans. New: `TestLostNodeResendsTheSpansOfItsPreviousProcess`, `TestRestoredFoundersThatRestartResendTheirSpans`,
`writer_history_test.go` and `retained_logs_test.go`.

**Costs.** It needs format version 5. Opening a stream syncs one more small file, and a change of the leader rewrites two on every node.
While a member is down, requests stay on their writer's disk for up to 24 hours.

**Limits.** A node whose `history` is damaged or cannot be written judges only by its running process. After over 64 leaders or 128
streams in the second history, the mark can start too early.

## Released logs of restored founders

**Found by** the developer of the second fix.

**Symptom.** Restored founders that were cut off for longer than `window + lookback` resent none of their older spans.

**Cause.** Their state lists only themselves, so they saw no member down and released their logs.

**Fix.** They see exactly a power loss, so logs are now retained after every such start. A leader whose own process is not registered
yet has been elected without a running cluster, and sets `State.ColdStartTime`. All nodes retain their released logs for the next 24 hours.
A node in a rolling restart normally registers before it leads. The time is in the state, so later restarts keep it.

**Test.** `TestRestoredFoundersResendSpansOlderThanTheirLogs`, which was expected to fail.

**Cost.** It needs format version 5. For 24 hours after a restart of a whole cluster, requests stay on their writer's disk, in up to a
quarter of its free space.

**Open.** Logs beyond that time or space are deleted, and their loss is only marked (`TestRestoredFoundersResendSpansBeyondTheRetainedLogs`).
The founders cannot know that another history exists, so a full fix would keep every request for ever after each power loss.

An independent attempt to break the accounting of retained logs found that files which an operator deletes count as free space twice, until a restart
(`deleted_retained_logs_inflate_free_space`). [leads-on-damaged-and-full-disks.md](leads-on-damaged-and-full-disks.md) has the fix.
