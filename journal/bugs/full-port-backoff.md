# The backoff of a client at a full port outlasted the mark

An independent test of the connectors filled a node's gRPC port, so that one agent could not connect (`full_port_backoff_tears_unmarked`).
23 of 50 torn traces were new and unmarked, and `status` was OK. Each closed connection marked 4 s, but a gRPC client sends nothing during
its backoff, which grows to 144 s.

Such a close now marks 144 s more, and `status` names the node for 12 s. A period that grows with the time for which the port has been full,
as after an outage, was rejected: behind a balancer, or after a restart, the node has not seen the client's earlier attempts.
The HTTP port keeps the short period, because its clients connect again for each request.

Tests: `TestRefusedConnectionMarksTheLongestBackoff`, `TestFullPortIsReportedAndOnlyGRPCRecordsABackoff`.
Cost: one excess gRPC connection delays the announcement of new flows, by marking about 150 s of records.
