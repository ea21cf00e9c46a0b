# `status` was OK before the copies existed

Found by independent testers, who followed the runbooks.

| Case | How it showed | Cause |
|---|---|---|
| `stale_ok_loses_data` | Replacing disks after each `OK` lost 40 of 120 acknowledged flows. | Above 16 members, or after 100 ms, the leader answered from heartbeats that preceded the failure. |
| `ok_with_colocated_replicas` | After `OK`, stopping one machine stopped the cluster. | Replicas move four groups at a time, and no group counted as degraded between two batches. |
| `lost_shard_missing_from_status` | A shard restarted empty, without a word in `status` or `flowdedup_cluster_lost_ranges`. | Both read only the losses that the metadata had decided. |

## Fix

- Each status request starts a round, whose number heartbeats repeat. A live member without a heartbeat of that round makes the
  status `DEGRADED`. The time of arrival would not do, because a heartbeat can be in flight when its sender dies.
- A group counts as degraded until its voters are the desired nodes, and while a move would separate them further.
- Shard leaders report their marked buckets, which the metadata keeps for each shard. Adding them to `State.Losses` would have marked
  the adjacent buckets, and then theirs.

## Tests

`status_request_test.go` in `internal/cluster/metadata`, and `TestReportsResumeAfterForcedReconfiguration`.

## Cost

Above 16 members, `status` waits for the next regular heartbeats: up to 1 s, or 2 s with relays. Just after a failure it waits
1.5 or 2.5 s. Shards' losses are listed from format version 5 on.
