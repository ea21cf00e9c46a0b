# The agent's shutdown waited for its closed loopback port

A tester found it (`agent_shutdown_waits_for_loopback`): under load, 6 of 11 shutdowns took the client's whole timeout.

- Cause: the Collector stops its receivers in no fixed order. If the [loopback port](agent-depth-limit.md) closed first, `wait_for_ready` held the
  requests of the other ports for up to 5 minutes, and their graceful stop waited for them.
- Fix: the loopback exporter retries for 3 s instead. The client then gets a retryable error.
- Test: `TestCollectorAgentRefusesARequestWhileItsLoopbackPortIsClosed`.
- Cost: a shutdown under load can take 3 s for each protocol. Other retryable refusals, as for a full queue, also come up to 3 s later, and each retry
  repeats the masking.

The loopback port [was removed later](agent-loopback-port.md).
