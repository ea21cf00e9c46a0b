# Reads used a node's outdated state

Found by independent tests of the core and of the clients.

| Script | Wrong answer |
|---|---|
| `stale_metadata_read_announces_torn_flow` | A node that had just returned from a partition combined current records with its old periods of refusal, and called a torn flow `new`. |
| `deposed_leader_serves_old_config` | A deposed metadata leader returned the settings from before a completed change. |
| `former_owner_explains_stale_state` | A partition's former owner explained a trace from the state that it had before its pause. |
| `explain_omits_open_window` | `explain` omitted a window whose spans were acknowledged, but not assembled yet. |

## Cause

Shard reads had a read barrier, but the metadata came from the node's local copy, and the leader answered without confirming its
leadership. `explain` waited for assembly only if it had found nothing.

## Fix

Every read starts with `metadata.Fetch`, which the leader answers after a read barrier. Its status and counters have the barrier too.
`explain` always waits until the partition's owner has assembled the time of the request. `status`, the metrics and the probes still
answer without a quorum.

## Cost

A read takes a round trip to the leader and one among the voters more, and fails without the metadata quorum. `explain` takes 2 to 3 s.

## Tests

`TestNodeThatReturnsFromAPartitionReadsCurrentMarks`, `TestDeposedLeaderDoesNotServeItsConfiguration` and
`TestExplanationIncludesEverySpanAcknowledgedBeforeIt` failed without the fix. All four scripts pass.

An independent test of the core then had reads fail at 400 ms of latency to the leader, because the barrier did not fit into the timeout of
one attempt (`leader_latency_fails_reads`). Reads now have 4 s instead of 2 s. Giving `status` the same made it wait
for a paused leader beyond its own timeout and report a lost quorum (`paused_leader_status_unavailable`), so it keeps 2 s.
`TestStatusFindsTheSuccessorOfASilentLeader` shows that.
If those attempts fail although the leader answers heartbeats, `status` now asks again for up to 7 s. Requiring a new commit instead
failed, because at that latency a commit can take over 3 s to reach the node.
`TestStatusReachesASlowLeader` failed without that. It costs nothing in a healthy cluster or without a quorum.
