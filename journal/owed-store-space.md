# Space for the records that are owed

## Problem
Requests stopped at 80% of the disk budget and storing at 93%, whatever was acknowledged and not yet stored. Logs are released only after storing, so
records of over 13% of the budget [deadlocked the cluster](bugs/logs-block-storing.md). With the target profile, 1.6 million spans of 15,000 flows took 150 MiB in each store.

## Options
| Option | Result |
|---|---|
| Reserve the store's whole budget | Safe, but logs then stop at 40% of the disk instead of 80%, also in a cluster that stores almost nothing. Not built. |
| Reserve a multiple of the undecided logs | The worst multiple is above 10, so this equals the first option under most loads. Not built. |
| Give up the lookback's logs, or one of two copies | The first loses linked traces and the second durability. Not built. |
| Release the logs that no claim needs | A link can need any trace, and most logs have a claimed one. It would take rewriting sealed logs. Not built. |
| Treat any rise in the span rate as new flows | The retries after an outage double the rate with repeats, and would be refused. Not built. |
| Estimate on each node | A failover multiplies a survivor's logs without adding a record, and a node does not see the others' new labels. Not built. |
| Estimate on the leader, and let storing exceed the budget if that was too low | Chosen |

## The estimate
The leader already has each second's accepted bytes, bytes with new labels and stored bytes, for the service limits. [The docs](../docs/overload.md#owed-records) give the terms.

- The history is indexed by accepted bytes and not by time. By time, the few requests of an idle cluster, each a new flow, would predict the worst case for a whole bucket.
- Kept traces are left out, and the term for unknown traffic follows the cursor of complete flows. Otherwise a keep rule's backlog would raise the estimate and cause refusals.
- A new leader starts from the usual rate, and keeps its predecessor's estimate until the cursor has passed its start. It forgets the size of the last bucket's start until it has seen one.

Under 400,000 spans/s of 1,000 flows the estimate was 2 to 9 MiB, beside a budget of 2 GiB. Up to a tenth of the budget has no effect.

## What remains
Open windows have no fingerprint, so nothing foresees new flows without a new label in a cluster that was busy with repeats. Under a budget, storing then exceeds it by up to 40%
until the logs are released, and only while the file system keeps its reserve. If the file system is the limit too, storing waits for an operator, as before.
Fingerprinting a sample of the open traces would not help: the number of distinct flows cannot be bounded usefully from a sample.
