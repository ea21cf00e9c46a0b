# The agent's loopback port kept a second agent from starting, and delayed refusals

A rerun of earlier testers' scripts found both regressions. `agent_stalls_on_silent_node` could not start its second agent, and
`agent_full_disk_discards_queue` ran into its timeout of 15 minutes.

- Cause: the [check of the nesting](agent-depth-limit.md) sent every request through the fixed port 4316. The [retries](agent-shutdown.md) of that hop
  delayed each retryable refusal by 3 s.
- Fix: the agent has one pipeline and two ports again, as in the second release. A processor rewrites attributes of over 30 levels, so
  their request is delivered, where it was refused before.
- Rejected: a socket file stays after a crash, and its path has a length limit. An abstract socket needs Linux. Any hop must either wait for
  its listener, which delays the shutdown or the refusals, or refuse at the start. Measuring the depth with `flatten` takes quadratic time, so
  it is used only for attributes without a JSON encoding.
- Tests: `TestTwoCollectorAgentsNeedOnlyTheirOwnOTLPPortsAndQueues` and `TestCollectorAgentRewritesOnlyCollectionsThatItCannotQueueOrMask`.
  The two tests of the hop's own timeout and retries were removed with it.
- Cost: 31 to 45 nested arrays, which the queue can hold, become a string too, as do the other arrays and maps of that span.
- Open: no processor can read the attributes of links, so deep nesting there loses the request again, as in the second release
  (`agent_discards_deep_link_attribute`). A [later attempt](agent-unmeasured-nesting.md) was undone too.
