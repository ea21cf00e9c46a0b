# One fixed period for `may_be_partial`

## Problem
`new` was right only if the cluster knew each time at which some client may have dropped spans. It inferred those from TCP state, DNS,
user agents, proxy headers and assumed backoffs, in about 1,400 lines. Ten known cases still announced a torn trace, two hid real flows,
and a crashing client needs no fault of the cluster at all.

## Options
| Option | Result |
|---|---|
| One more inference for each case | This is how the list grew. |
| A margin long enough for any client, such as 18 minutes | Fault runs already marked 74 to 90% of the records. |
| `new` compares with stored flows, and the mark states only the cluster's own faults | Chosen |

The mark now covers one window before a refusal, a node's failure or an outage of the metadata, until one window plus 45 s after it.
The margin is a Collector's longest default backoff. Waiting for admission is no refusal, and marks nothing any more.

## When a failure ends
A node that is cut off can refuse until its lease ends, and the leader cannot tell it from a dead one. Recording the lease plus 45 s at once
would mark 12 s too much after a quick restart. Recording only 45 s would shorten the margin of the last refusal. So each commit extends the
period while a member is down and the lease runs. The 45 s exceed the lease, so no decision has to wait for that.

A pause of 3 s stays a failure even if no leader marks the node down, because the node measures it. A partition that marks no node down
and causes no refusal marks nothing.

## Upgrade
CBOR ignores unknown keys, and maps are encoded in any order, so replicas need no equal snapshots. The fields of the deleted mechanisms
are therefore dropped, and not carried along. A node of the previous release keeps the silences that it knows until they end.
