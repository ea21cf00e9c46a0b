# The agent discarded a gRPC request at its depth limit

A tester found it (`agent_discards_request_at_depth_limit`): the agent acknowledged 21 traces and delivered none.

- Cause: the Collector encodes an absent value as an empty message, so the queue's encoding was a level deeper than the request and
  could not be read back. Only HTTP requests were encoded again before the check.
- Fix: requests of both protocols go through a separate loopback port, which decodes the Collector's own encoding.
- Test: `TestCollectorAgentAcknowledgesOnlyGRPCNestingThatItDelivers`.
- Cost: a third port, and one more encoding and decoding of each gRPC request.

The loopback port [was removed later](agent-loopback-port.md).
