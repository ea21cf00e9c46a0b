# Replaced tests

A developer who wrote none of these changes compared each test with its predecessor.

| Test | Verdict |
|---|---|
| Admission tests, against 6669f42 | Looser in four places, all mended without changing admission: the latency from the headers is bounded in every overload, full memory allows 20 waiting requests (was 24), refusals end 1.5 s after a stall (was 3.7 s), and `TestEveryClientGetsItsShare` replaces the test of turns. It allows 20% for random arrivals. The tests of ranks and heavy overload went with their code. |
| `requireProgress` | As strict. It first waits for the node to join, with a timeout. |
| `TestSilenceCountsAsRefusalUntilTheLeaseEnds` | Looser: the mark's end was relative to a lease of any length. Mended with a bound on the lease. |
| `TestRefusalWithoutALeaderSurvivesACrash` | Looser: the outage is now marked anyway, so nothing tested the commit and the file of format version 4. Mended by `TestRefusalOfVersion4IsCommittedOrSurvivesACrash`. |
| `TestEveryFailureOfAnAppendIsRecordedAsRefusal` | Stricter: three causes, and no mark for a saved or a malformed request. |
| `TestOutageOfAllNodesCountsAsRefusal` | As strict. The longer mark is bounded on both sides, with the same tolerance. |
| `TestManyFlowsFirstSeenDuringARejectionAreNewOnceAfterIt` | As strict. Each trace now loses a span. Another test requires that unrelated traces are unmarked. |
| Two registry tests with `FirstWhole`, and `from` in `TestReadAPIAndInspectionCommands` | Stricter by one field. |
| The upgrade test's refusal | As strict: one exact message for each release. |
| `TestScanSummarizesSpansAndLinks`, `TestSiblingLimitKeepsTheLongestOfEqualSubtrees` | As strict. They expect no duration where 0 was wrong. |
| The case of `alerts_test.yaml` for `late_error_alert_misses_failover` | As strict. It gives the series that the script observed to the real rule. |
| `export_test.go`, for `batch_test.go` | Stricter: 16 kinds of failure, with exact deliveries, counters and cursor. A trace that breaks the connection must now be delivered and delay no other. |
| Go tests for `export_counters_too_high` | As strict on the counts. The script's skip without further traffic is no longer allowed. |
| `agent_rotation_drops_spans` | Not equivalent, by design: the runbook now restarts agents. `TestCollectorAgentKeepsItsQueueWhileItsCredentialIsUnknown` covers the loss, but no test rotates the authority under a real agent. |
| `TestAuthorizationOverTLS`, `requireRights` | As strict. The message and the counters distinguish what 401 and 403 did. |
| `otlptest` and `ErrorInfo` | Looser: an overload refusal with that detail, which `send` and `gen` would not retry, passed. Mended: only a denial may have it. |
| The mock of `send` | As strict. `send_warning_test.go` covers a warning without rejected spans. |
| The tests of damaged rows, for `TestDamagedRowIsNeverReturnedAndIsCopiedAgain` | Stricter: the read must return the right row, and each node must get its own copy back, also after a bad sector. |
| `TestStoreWithMissingOrResizedFileIsQuarantinedOrReadable` | As strict. Exactly the short files must be detected at the start. |
| The detector of the planted fsync bug | As strict. It depends on a log message, but the planted bug fails the test if that changes. |
| The planted bug in the link lookup | As strict: the same defect and the same expected violation. |
| `TestRequestThatStallsWithinAFrameTimesOut` | As strict: one exact code. |
| `TestRetentionKeepsSharedTraces`, `TestIdentityChangesAreSpacedAndPruned` | As strict. Only their setup changed. |
| `appendOnFollowerOnly` | As strict. It requires no answer before the crash, after which none reaches a client. |
| `TestFieldsOfVersion5AreCommittedWithTheRaise` | As strict. Both assertions are in `TestStoredSnapshotOfVersion4OmitsGapsAndTheNextDeltaHasThem`. |
| `TestReleasesWriteEqualRegistryRows` | Looser, and not mended: a block of traces that only one build has passes. The old check was wrong, since blocks are written before their entry is applied. Only the reads of `TestRollingUpgradeFromPreviousRelease` would find a missing block. |
| `TestSlowDiskMarksMemberDownOnlyWhileTheOthersWork` | Stricter: the return is fixed to one step, where it had ten. |

Others checked the replacements that came after that review, and those of the review's own author.

| Test | Verdict |
|---|---|
| The simulation's `isCausedByFault`, and the verifier's late counts | Stricter |
| The simulation's `appendRecords` | Looser: a listing gets up to 1.5 ms more for each member. Seeds 41001236 and 41007200 pass only with that. |
| The simulation's `checkHorizonApplied` | Looser: a bucket may expire during the new wait. Why seed 407 needed it is not confirmed. |
| `TestSlowDiskMarksMemberDownOnlyWhileTheOthersWork` | A second reader calls it looser, because it follows the shorter probation of the product. |
| `TestOnlyAnOTLPResponseAcknowledges` | It follows a change of the product, which now accepts an empty HTML response, and has two more cases that must be refused. |
| `TestStoredTraceIsChargedToTheServiceThatMadeItNew` | It follows a change of the product, and checks both measures. |
| `TestTotalsNeverDecrease` | As strict. Only its setup changed. |
