# The Collector's queue loses acknowledged requests

An independent test of the connectors found both losses. Their causes are in `persistent_queue.go` of the Collector 0.165.0, and its
settings change neither. Both scripts are known issues.

| Script | Loss | Cause |
|---|---|---|
| `agent_full_disk_discards_queue` | Up to 74 of 75 requests | `getNextItem` needs a write, and drops the item if that fails. |
| `agent_crash_at_start_loses_requests` | 6 or 7 of 20 requests | `enqueueNotDispatchedReqs` deletes the requests that were in flight, and writes them again in later transactions. |

The installation steps now reserve four times `queue_size` for the queue's file with `fallocate --keep-size`. The first script was run with
that step, a queue of 4 MiB, and a tmpfs that another file had filled. The ten agents lost 0 of 2,071 requests, and each file grew to
8 MiB. Other file systems and the full size were not tested. Cost: 4 GiB on each host. The configuration cannot enforce the step.

`num_consumers: 1` would limit the second loss to one request instead of ten. It was rejected, because one slow node would then delay all
of a host's spans beyond their windows.
