# Four split votes closed the OTLP ports of every node

**Found by** a developer, in seed 10 of `TestDecisionsContinueDuringPartialPartition` after an unrelated change. The metadata leader was cut
off, and the other two replicas split the vote four times. After 12 s without a leader, all leases ended.

**Cause.** An election timeout has five possible values. Two nodes whose ticks are within a round trip of each other tie in one of five rounds,
and the backoff lengthens each round without making a tie less likely.

**Fix.** In a term without a leader, the timeout follows from the term and the replica's index in the membership. Those of three replicas differ by three ticks.
With two, the test failed in 7 of 142 runs: the timers started a tick apart, and the first request took longer than the remaining tick.

**Test.** `TestVoteIsNotSplitTwiceInARow`, which failed in two of five runs without the fix. Its timeouts cannot be seeded outside the simulation.

**Cost.** The longest timeout of a repeated election is 2.4 s instead of 2 s, before the backoff.
