# Idle connections to the peer port made a node exit

**Found by** an independent test of the core (`idle_peer_connections_stop_node`).

**How it showed.** 21,000 connections that sent nothing used up the descriptors of a node without credentials, and its Raft store failed.

**Cause.** Only the TLS listener limited connections. The other three ports have limits in both modes.

**Fix.** The transport limits the connections that have not delivered a request.

**Test.** `TestConnectionsThatSendNothingAreLimited` failed without the fix. The script passes.

**Cost.** One table entry for each new connection.
