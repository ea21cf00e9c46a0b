# `node remove` on the node itself succeeded too early

**Found by** an independent test of the operator's tools (`self_removal_returns_before_copying`).

**Symptom.** The command printed that the node was removed while it had the last copy of a stream. Deleting its directory then lost those spans.

**Cause.** `RemoveNode` did not wait if its own node was the one to remove, because that process stops afterwards.

**Fix.** It waits until the node learns of its removal. The API's shutdown lets the response finish. `node drain` polls the status, and
`declare-lost` refuses its own node, so neither has the mistake.

**Test.** `TestRemovalOfTheOwnNodeWaitsUntilItIsNoMember`.

**Cost.** The command takes as long as on any other node.
