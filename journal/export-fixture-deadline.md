# An export test failed in 3% of runs, and hanging traces delay other shards

A developer saw `TestFurtherPartsOfARejectedTraceAreSkippedAfterOneRound` fail with `-race -cpu 1`.

- Cause: in each failing run an attempt got "read/write on closed pipe" instead of 400, so its round rightly did not count. The fixture's
  `bufconn` expires a deadline in a timer callback, which can run after `net/http` has cleared the deadline.
- Fix: the fixture uses `net.Pipe`. The test's assertions, timing and workload are unchanged.
- Cost: none.

Open, from a tester's lead and not attempted: a batch holds 8 MiB of the export's pool, a 64th of the memory budget, while its requests
time out. Other shards wait for that memory, and lose nothing. `TestTracesThatTimeOutDelayNoOtherShard` shows it.
