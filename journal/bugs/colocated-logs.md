# Both copies of a log stayed in one failure domain

Found by independent testers. The last three rows were found by reading during the fix.

| Case | How it showed | Cause |
|---|---|---|
| `ok_with_colocated_streams` | After growth from one machine and `OK`, destroying that machine lost 30 of 30 flows. | Placement and status only counted a stream's copies. |
| `fallback_follower_shares_zone` | A writer that was cut off from four candidates used its own zone, although it reached a fifth node. | Fallback followers were ranked only by their zones' failures. |
| `follower_penalty_shares_zone` | After a rolling restart of the other zones and `OK`, destroying the writers' zone lost 20 of 30 flows. | For 30 s, a follower's failure outranked its zone. |
| Standby in the writer's zone | Requests from an outage of the other zone stayed in one zone. | The stream stayed open, and only sealed streams are copied. |
| Checkpoints | `status` was OK while their new standbys were still fetching. | It only counted copies. |
| A follower that is listed again | It counted as a complete copy after it had deleted its files. | Its process was taken as proof. |

## Fix

- The leader adds a copy in another domain, and drops the colocated one once that is confirmed.
- A writer replaces a colocated stream that has content, and opens the new one first.
- Once a writer has two streams, it probes the other zone's nodes. Probing them first would delay its recovery if that whole zone is cut off.
- `status` counts colocated streams and checkpoints, except an empty standby stream. `Copy.WasDropped` marks a holder that is listed again.

## Tests

`colocation_test.go` in `internal/cluster/metadata` and in `internal/stream`.

## Cost

After growth or an outage of one of two zones, the affected logs are copied once more. If the other zone has only one node, each hedged
commit costs a new stream, at most every 5 s, and a few seconds of `DEGRADED`. `Copy.WasDropped` needs format version 5.
