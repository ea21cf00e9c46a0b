# Six small bugs from the leads of independent tests, and three leads without a fix

**Found by** independent tests of the core, the clients and the operator's tools, as leads without a script. Each test below failed without its fix.

| Symptom | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| `status` was `DEGRADED`, and said that all promises hold, while every node refused spans for lack of disk space. | Each node's shortage was judged alone. | It is `DELAYED` if every live node has one. | `TestDiagnosisNamesCauseAndRemedy` | None |
| The agent kept a card number in groups of 4, 3, 3 and 3 digits. | The pattern lacked that grouping. | It has it. | `TestCollectorAgentMasksCardNumbersInAnyContextAndNothingElse` | Other numbers of that form are masked too. |
| The alert on a client's certificate resolved 10 minutes after the expiry. | Only a valid certificate counted as in use. | One that expires in use is reported for 7 days, or until it is replaced. | `TestCertificateThatExpiresInUseIsReportedUntilItIsReplaced` | A node that the renewed client no longer uses keeps the alert until then, or until its restart. |
| `changes` listed a flow as possibly partial in a healthy cluster, if the range had only a fragment of it. | The flow index counts fragments with the marked records. | For a flow with a whole record in another bucket, the marks of the range's records decide. | `TestFragmentIsPossiblyPartialOnlyIfItIsMarked` | Those records' headers are read. |
| `tag=key=1234567.5` did not match that double. | Its display text is `1.2345675e+06`. | A text with an exponent matches every notation of its number. | `TestTagFilterMatchesADoubleWithoutItsExponent` | Shapes have no types, so a string with that text matches too. |
| Each shard with a waiting standby of the export read every shard's summary each second. | Every poll looked for an expiry in any shard, which matters only as proof of a delivery. | A poll reads the awaited shards, and all only when a cursor has passed a standby. | `TestWaitingStandbyPollsOnlyTheAwaitedShard` | A standby takes over once its own or the awaited shard has expired the bucket, and not the first of all. |

## Leads without a fix

| Lead | Result |
|---|---|
| Pacing began at a decision lag of 25 s, and never with a stalled pipeline. | No bug, from reading; the run was not repeated. The decision lag includes the normal delay, by default 9 s, so the threshold is 19 s. The limit is derived from the rate of decisions, so it also waits until the last minute's decisions amount to an eighth of the backlog. docs/overload.md omitted that a stall starts no limit. |
| A span with many small fields may be unreadable. | With a budget of 1 GiB, a span with 6 million events was exported and read through `/api/v1`. The Jaeger routes answered 503, also to a search that had to inspect it. [Fixed](unreadable-spans.md). |
| A span with 30 MiB of invalid UTF-8 is unreadable with a small budget. | It is stored as 90 MiB, and a read reserved six copies. [Fixed](unreadable-spans.md). |
