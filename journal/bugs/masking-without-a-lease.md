# A node without the metadata ignored a new `mask`

Found by a model tester on b00fde79. A node that was cut off from the metadata stored card numbers in clear for 11 s after `config set --mask` had returned.
A node that resumed from a pause did the same with the requests in its sockets.

**Cause.** The command ignored a member that did not answer, although such a member keeps its lease. And the end of a lease only closed the ports,
which raced with the requests that were already queued.

**Fix.** A change of the masking returns once each member has confirmed it or its lease has ended, the members that are already down included (`enforceState`).
A node checks its lease before it scans a request, and a lease comes only with the state that grants it.

**Cost.** The command takes up to a lease, 12.5 s, while a node is unreachable or has just failed. Each request reads the lease once.

**Tests.** `TestNodeWithoutTheMetadataMasksOrRefusesOnceTheChangeHasReturned`, `TestRequestAfterTheLeaseIsRefusedBeforeThePortsClose`.
