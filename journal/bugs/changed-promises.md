# Documented behaviour that the fixes have changed

**Found by** a comparison of the second release's documents with the current ones.

| Change | Reason | Result |
|---|---|---|
| `new` can turn true until the bucket is sealed. | A repeat now decides `external_parent` too. | Kept: it is still true only in a flow's first eligible record. |
| A block with spans equal to an earlier block's of the same millisecond is not repeated. | [Exact span counts](repeated-block-counts.md) | Open: `TestEqualRequestOfOneArrivalSurvivesItsFollower`. Repeating it would trade a retryable error for a wrong count. |
| Without both copies of a checkpoint, the remaining spans of older traces are late. | A late span could open a window. | Kept: the partition still waits, and the buckets are still marked. |
| A moved node waits until its predecessor is marked down. | Silence at an address could start a second history. | Kept |
| `/rolloutz` fails on an evicted node, or one with closed OTLP ports. | [Clients must leave such a node](rollout-probe.md). | Kept |
| Buckets can be sealed out of order. | [A large trace delayed later buckets](large-trace-sealing.md). | Kept: no order was promised. |
| A new cluster's `window` is at most 1m. | A longer one cannot meet the deadline after a failover. | Kept: existing clusters keep theirs. |

**Cost.** None: the comparison changed no code.
