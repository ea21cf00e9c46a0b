# A subset whose first record had expired was listed as new

`subset_of` is a field of a flow's first record. `changes` read it from there, and took a missing record for a new flow. So a torn trace
that recurred within the retention was in `new` once its first record had expired, whenever the baseline lacked it.

| Option | Result |
|---|---|
| Keep the verdict in the flow table | A format change. It would also name a larger shape that may have expired. |
| List such flows as unjudged | Hides real flows that a chosen baseline lacks. |
| **Search the shape indexes again, for the flow's first record in the range** | No stored state, and the answer concerns retained shapes only. |

The search covers only sealed buckets, so that a read does not wait for a lagging shard. It costs one call to each shard for 256 such flows, and one
for each listed subset among them. `TestTornTraceIsListedAsASubsetAfterItsFirstRecordHasExpired` failed before.
