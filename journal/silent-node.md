# An SDK stayed on a silent node, and its torn traces were announced

**Found by** an independent test of the clients (`silent_node_tears_sdk_traces`).

**How it showed.** The JavaScript SDK exported to a node that was paused. From the end of that node's lease on, the root-only rest of its
traces was stored without `may_be_partial`, and announced as a new flow.

**Cause.** The marks ended with the lease, on the assumption that the node had then closed its connections. A paused or unreachable
machine cannot, and the SDK has no keepalive.

**Fix.** The metadata keeps a *silence* for each process that ends without an orderly stop, until a probe shows that its machine answers.
Near a silence, a record that would announce its flow is marked if some stored flow contains all of its spans and more. Two wider rules were
rejected. Marking everything hides all new flows. So does marking the neighbours of the node's services, because behind gateways each node
receives every service.

**Tests.** `TestFragmentsAreMarkedWhileClientsMayWaitForASilentNode` failed without the fix. `TestEveryTraceThatHasLostSpansIsAFragment`
covers the comparison, and `TestKilledProcessHidesNoFlowAfterItsLease` the probe.

**Cost.** While a machine is silent, a real new flow that is part of a stored one is announced later, and each batch with a new flow
scans the flows of all shards. Those scans get at most a quarter of a worker's time. Nothing changes in a healthy cluster.

**Still open.** A silence ends after 18 minutes, since a long outage of one node must hide nothing. By then Linux has dropped connections
to an unreachable machine, but not those to a paused process, whose kernel still answers. A probe cannot tell the two apart for that long:
the other nodes' connection attempts fill the paused listener's backlog. A flow that has never been stored whole has no fragments either.
