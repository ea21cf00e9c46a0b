# An export test failed in 3% of runs, and hanging traces delay other shards

A developer saw `TestFurtherPartsOfARejectedTraceAreSkippedAfterOneRound` fail with `-race -cpu 1`.

- Cause: in each failing run an attempt got "read/write on closed pipe" instead of 400, so its round rightly did not count. The fixture's
  `bufconn` expires a deadline in a timer callback, which can run after `net/http` has cleared the deadline.
- Fix: the fixture uses `simhost.Loopback`. The test's assertions, timing and workload are unchanged.
- Elsewhere: the tests of `verify` and `grpcserver` also replaced deadlines on `bufconn`. None was seen to fail.
  `grpcserver` uses the same listener now, and `verify`, which may not import `simhost`, uses `net.Pipe`.
  `TestClientThatDoesNotReadIsDisconnected` expects the new error for a closed connection, `ECONNRESET`.
- Cost: none.

## Hanging traces

Found from a tester's lead. Two shards with a trace on which the backend hung stopped the export of a third for minutes.

- Cause: a batch of any size held 8 MiB of the export's pool, a 64th of the memory budget, through six timeouts and every later retry.
- Fix: a batch of up to 128 KiB releases its reservation before it is sent. A request that fails after 5 s or more ends its batch.
  Its parts, and deferred traces, are read again in such small batches.
- Tests: `TestTracesThatTimeOutDelayNoOtherShard` and `TestLargeBatchHoldsMemoryForOnlyOneTimeout` fail without the fix.
- Cost: each led shard can hold two copies of 128 KiB, plus annotations, outside the pool. After a slow failure, a batch of 2 MiB takes 16 or more reads and requests.
- Limit: a larger batch keeps its memory during its first timeout of 30 s, and a single span above 128 KiB during each attempt, because the request uses it.
