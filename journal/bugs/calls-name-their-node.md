# A node answered for another one whose address it had taken

**Found by** two independent tests of restarts at other addresses.

**Symptom.** Two holders of a stream stopped, and one returned with an empty disk at the other's address. It logged "stream data
is lost" although the other copy was intact and only down. 20 of 20, and 25 of 100, acknowledged traces were never stored.

**Cause.** A call named only an address. The emptied node asked itself twice, and counted two answers that the data was missing.
Repair, the sealing of an open stream after a restart, and checkpoint fetches all concluded a loss from such answers.
A forced reconfiguration counted responses instead of comparing their senders.

**Fix.** `transport.Method.Call` takes a `Peer`, and the receiver rejects a request for another node before any handler runs. That
includes local and detoured calls. `ForceReconfiguration` requires a response from each named survivor.

| Option | Outcome |
|---|---|
| A node ID in each request type | The next method would forget it. Not built. |
| A handshake that binds a connection to a node | Calls to a leader have no addressee, and would need connections of their own. Not built. |
| A hash of the ID in the call ID, which earlier releases only repeat | Chosen. It needs no new protocol version. Two IDs collide with probability 2^-32. |

**Tests.** `TestOnlyTheNamedNodeAnswers` and `TestNodeAtAHoldersAddressDoesNotAnswerForIt`. Both fail if `checkAddressee` accepts every call.

**Cost.** One hash a call. A node of an earlier release still answers for others until it is upgraded.
