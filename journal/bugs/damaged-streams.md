# Damaged stream and checkpoint files counted as copies

Found by independent testers, with flipped bits, truncated files and a file system that returns EIO.

| Case | How it showed | Cause |
|---|---|---|
| `unreadable_log_stalls_cluster` | After the other holder's disk was replaced, the cluster stopped for good. | EIO queued no repair, and never counted as missing data. |
| `bad_sector_blocks_restart` | After a power loss, one unreadable index kept its stream from being sealed. | The same, in the inspection before the seal. |
| `damaged_checkpoint_counts_as_copy` | `status` was `OK`, and the next disk replacement marked all recent buckets or stalled assembly. | A holder reported its ranges from memory, and read them only for a takeover. |
| `release_deletes_repairable_logs` | Two logs that were damaged in different blocks were lost. | The release ignored the failure to derive the runs, and deleted each log before its repair. |

## Fix

- Logs and checkpoints are scrubbed.
- A file with a read error is copied again at once. It counts as missing, so that data can be given up, only after the error has
  lasted 20 s on a disk that accepts writes.
- A damaged log stays while its index is needed, and the repair combines the copies of a released log.

## Tests

`scrub_test.go` in `internal/stream` and in `internal/assembly/checkpoint`.

## Cost

Up to 8 MiB/s of reads for logs and 16 MiB/s for checkpoints on each node, as background work. The effect on peak throughput was not measured.

## Still open

Restoring a failed node's stream copies is still paced while commits are late ([checkpoints.md](../checkpoints.md)). Without the pacing,
one failure delayed requests by 1.8 s. `status` is `DEGRADED` until the copies exist or are released.
