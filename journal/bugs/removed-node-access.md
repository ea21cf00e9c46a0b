# A removed machine keeps its access

**Found by** a review of the security design. It is open.

**Symptom.** After `node remove` or `declare-lost`, the node's key still opens the peer ports.

**Cause.** All nodes share that key. Whoever has it may join as a new node with an empty directory, so no list of removed IDs
or addresses can exclude its holder.

**Why it is open.** A fix needs a key per node, or an approval of each join. Either ends the promise that a new or emptied node joins
with the existing credentials. Neither was built. Replacing the authority revokes the key.

Rotating a shared secret at each removal fails for the same reason: an emptied node must obtain it with the key alone, and so can the
removed machine.

**Test.** `TestRemovedNodeLosesAccessToPeerPorts`, which is expected to fail.

## An unchanged process or directory

Until it noticed its removal, such a process could still read spans and records, and send operators' commands. Each connection now names its
caller's directory, and members refuse those in `State.Removed`, also as intermediaries.

It can still read the metadata, from which it learns of its removal, and resend acknowledged spans, which would otherwise be lost. The name is
not authenticated, so an earlier release, a changed program or an emptied directory is not refused.

**Tests.** `TestCallsOfARemovedProcessAreRefused`, `TestRemovedCallerIsRefusedDirectlyAndOnADetour`.

**Cost.** One frame for each connection, and a search of the removed directories for each call.
