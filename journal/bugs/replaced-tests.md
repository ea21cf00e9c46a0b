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
| `TestReleasesWriteEqualRegistryRows` | Looser: a block of traces that only one build had passed. The older check was wrong, since blocks are written before their entry is applied. Mended: all replicas must reach the same blocks, now also in attached rows, with equal checksums. Only a change of the term exempts a block that one replica has. |
| `TestSlowDiskMarksMemberDownOnlyWhileTheOthersWork` | Stricter: the return is fixed to one step, where it had ten. |

Others checked the replacements that came after that review, and those of the review's own author.

| Test | Verdict |
|---|---|
| The simulation's `isCausedByFault`, and the verifier's late counts | Stricter |
| The simulation's `appendRecords` | Looser: a listing got up to 1.5 ms more for each member. Mended for the product's page sizes, where over 15 s fails the seed. With small pages the system misses that limit, which no promise states. `TestBucketOfAHubIsListedAndExpires` applies it as an expected failure (17.2 s), and other such seeds keep the allowance. It is `intermittent`, because unrelated changes alter the schedule: seed 41007200 no longer shows it. |
| The simulation's `checkHorizonApplied` | Looser: a bucket could expire during the wait, which hid a [bug](listed-after-expiry.md). Mended: the records are listed before the wait, and checked after it. |
| `TestSlowDiskMarksMemberDownOnlyWhileTheOthersWork` | Looser: it followed the probation from 30 s to 5 s. No promise states 30 s, which bounded how often a slow disk gets work. Mended: `TestDiskThatIsSlowOnlyUnderLoadHasWorkForOneStepIn30` requires that bound over 10 minutes, and a disk that stays slow must be down in each of 20 steps. |
| `TestOnlyAnOTLPResponseAcknowledges` | It follows a change of the product, which now accepts an empty HTML response, and has two more cases that must be refused. |
| `TestStoredTraceIsChargedToTheServiceThatMadeItNew` | It follows a change of the product, and checks both measures. |
| `TestTotalsNeverDecrease` | As strict. Only its setup changed. |

## The changes from bd27b86 to f9db92a, and three earlier commits

A developer who wrote none of them read every changed or deleted line of a test. Changes of signatures and added cases are not listed.
That developer also wrote the mends below, and those of `TestReleasesWriteEqualRegistryRows`, `appendRecords`, `checkHorizonApplied` and the slow disk.

| Test | Verdict |
|---|---|
| `TestReplicaThatNeedsARowAfterItsEarlyDeletionIsRebuilt` | Looser: without the exit, nothing showed that the replica was discarded. Mended: it requires exactly one discard. |
| `TestNodeThatWasFullDoesNotExit` | Stricter in its assertion, but its seed no longer reaches a discard. The test above covers that. |
| `registerCheckpoint` of assembly | Looser: after one discard, every later checkpoint could be missing. Mended: only until the next one is registered, as before. |
| `checkReport` of assembly | Looser only after both copies of a checkpoint are lost, for one window. CORE-12 allows an overcount after faults, so it is as strict as the promise. |
| `TestStatusReachesASlowLeader`, for `leader_latency_fails_reads` | Looser: five reads of `status`. Mended: `status`, `buckets` and `config` for 25 s, without a failure. The script allowed three. |
| The other eight deleted scripts | Each bug has Go tests, and all nine scripts passed on b7fd124. The tests for `agent_drops_backlog_below_fixed_limit`, `limit_tears_other_service_unmarked` and `silent_node_tears_sdk_traces` model the client, so they would miss a change of the real Collector or SDK. That for `limited_flood_saturates_filters` covers only the filters. |
| The verifier's `external_parent` | As strict. A missing flag still fails, and an extra one passes only if a trace of that flow and bucket has one. The verifier does not require a repeat's flag; `TestRecordHasAnExternalParentIfAnyOfItsTracesHas` does. |
| The model of `history_test.go` | Stricter by one field. It still expects one exact representative. |
| `TestOwnerWaitsForADownHolderAndGivesUpOnlyALostCheckpoint`, `TestLostCheckpointIsNamedAndThenRecordedAsALoss` | As strict, and now for format versions 4 and 5. |
| `TestLargeTraceDelaysNoLaterBucket` | Stricter: four buckets, also after a restart. The old assertion also required the blocked bucket to be sealed, which was wrong. |
| `TestLinksBehindThoseOfAHubAreFoundOnALaterPage` | As strict. Links of one millisecond are now indexed, which `TestIndexedLinksAreListedOnceAndInOrder` covers. |
| `salvage_test.go` | As strict. It deletes the parity so that the damage still reaches the salvage. |
| `harness.WaitUntilSealed` | As strict. It waits for the earlier buckets, which sealing in order had implied. |
| The simulation's `isCausedByFault`, `injectBitFlips` and `rowFileChecker` | Stricter: neither a discard nor damaged parity excuses an exit, and a repair needs damage. |
| The memory alert of `alerts_test.yaml` | As strict: the same values against the new metric. |
| `TestLinkMeansOnlyANearerWindowThatOpensAfterTheWait`, `TestFoundersRestoredTogetherResendTheirSpans` | As strict. Their steps moved to functions. |
| `TestEveryTraceThatHasLostSpansIsAFragment` | Looser: the flow that must not be a fragment became one fixed shape. Mended: it is random again. It gets a root if the whole flow omits spans, because the product now takes any shape without one for a fragment then. |
| `TestLargeResourceOrScopeIsRefusedOnlyWithManyTraces` | It follows the product's higher limit, with 2 MiB for 1 MiB. |
| `TestDiagnosisNamesCauseAndRemedy` | Stricter: three cases of full disks for one. |
| 9b99c3f: `go test ./...` runs before the parallel stages | As strict: no assertion, limit or test changed. The tests no longer meet the other stages' disk load, under which a refusal is correct. |
| 9b99c3f, ffcaa03, bd27b86: three expected failures became `intermittent` | Looser then, because CI accepted both results. The three bugs are now fixed, with ordinary tests. |
| ffcaa03: `appendOnFollowerOnly` | As strict. It logs a result that it ignored. |
| `many_links_stop_sealing` with `services unlimit` | As strict for sealing: the traces, deadline and assertions are the same, and no trace is rejected. It passed on b7fd124. |

These expected failures became ordinary tests:

| Verdict | Tests |
|---|---|
| The same workload and condition | `TestBatchesThatRestartsAbandonDoNotBlockStoring`, `TestCopiesAreRestoredPromptlyWhileCommitsAreLate`, `TestExternalParentBehindAFragmentIsAnnounced`, `TestGroupsWithSecondWindowsAreSealedOnASlowNetwork`, `TestLostNodesResendSpansOlderThanTheirLogs`, `TestReplayInALargeClusterUsesRelays`, `TestServiceNamesThatLastAFewRequestsAreChargedToTheirPattern` |
| Further cases or assertions | `TestEmptiedFoundersThatAreCutOffRejoinTheRunningCluster`, `TestFloodThatFillsTheLogsSlowlyIsLimitedInANewCluster`, `TestGroupServesReadsOnFullFileSystems`, `TestGroupSurvivesADifferentDamagedKeyOnEachReplica`, `TestLargeResourceOfManyTracesIsAccepted`, `TestLostNodesThatRestartHaveTheirSpansMarked`, `TestOneTraceOfManyServicesIsLimitedBeforeItFillsTheMemory`, `TestTraceThatTimesOutMakesNoNewLeaderRepeatLaterOnes` |

## The changes from f9db92a to d851cb9, and the mends above

A developer who wrote none of them read every changed or deleted line of a test. No rule of the verifier or check of the simulation
changed after f9db92a.

| Test | Verdict |
|---|---|
| `TestRetainedLogsAreLimitedBySpaceAgeAndDownMembers` | Looser: its last step no longer covered a cluster without a cold start. Mended: such a cluster must retain no logs. |
| `TestEveryTraceThatHasLostSpansIsAFragment` | Stricter: the flow that must not be a fragment no longer gets a root. |
| `TestIdentityRulesDecideWhatMayBeAFragmentDuringASilence`, for `TestSpanThatTheWholeFlowIgnoresIsAFragmentOnItsOwn` | Stricter: it requires the ignored orphan's mark through the API, and that an unrelated orphan is new. |
| `TestTornRepeatAnnouncesNoFlowDuringASilence` | As strict. Its steps moved to a function. |
| Four checkpoint tests of assembly | As strict. They read `discardCount` under its mutex. |
| `TestRequestThatTwoStreamsHaveLoggedIsCountedOnce`, `TestRestoredFoundersResendSpansOlderThanTheirLogs` | Expected failures that became ordinary tests, with the same workload and condition. |
| `TestQueueThatIsBlockedBeforeItsFirstRetryHasItsCallersMarked` | An expected failure that became an ordinary test, with the same timing and two more assertions. |
| `scripts/test-race` | As strict. Its five patterns cover every initial once, the two packages have no examples, the skipped tests are the same, and any failed process fails the script. |
| `controlLoop.commitChange` | As strict. It clears only the new field `version3RefusalsEnd`, as a leader does before it encodes a delta. |
| The mends of `registerCheckpoint`, `TestReplicaThatNeedsARowAfterItsEarlyDeletionIsRebuilt`, `TestStatusReachesASlowLeader`, `TestReleasesWriteEqualRegistryRows`, `checkHorizonApplied` and the slow disk | Each is stricter than the test that it mends, as its row above states. |
| The mend of `appendRecords`, and `TestBucketOfAHubIsListedAndExpires` | Stricter than before the mend: any other failure of the two seeds still fails the test. Even seeds, which have small pages, remain looser than the original 15 s. That was [fixed later](listing-round-trips.md), and every seed has the 15 s again. |
| `TestLeaderWhoseTimeNobodyConfirmsAnswersHeartbeatsInTime`, for `TestLeaderWhoseWallClockSteppedAnswersRestartedMembers` | Stricter for its bug: without the fix it failed in 3 of 3 runs, and its predecessor in 2. It calls the leader directly instead of restarting members. Both pass with the fix. |

A comparison of all test names with those of 9eec188 found four tests that had been deleted without a replacement or a verdict.
They are restored with the same workloads and assertions, and each passed 20 of 20 runs. They cost about 100 s of one core under the race detector.

| Deleted in | Tests |
|---|---|
| e63a329 | `TestAbandonedRequestsAreNotSaved` |
| dd00009 | `TestOnlyALastingTraceIDOrLinkTargetIsLimited`, `TestRecurringFlowsAreLimitedOnlyIfTheyWouldFillTheStore`, `TestUniqueServiceNamesAreLimitedByTheirPattern` |

`TestZoneMayFailDuringADrainBeforeFormatVersion5` missed its bug in one run, which fails CI. It now fails the zone every 10 ms instead of every 70 ms, which includes
all earlier times. An independent tester read that change and found it as strict.

## 65aa52b and ea35779

An independent tester read the changed tests. Nobody else has checked the mends.

| Test | Verdict |
|---|---|
| `TestEveryRouteReturnsAllEventsOfALargeSpan`, for `TestJaegerConversionIsReservedFromTheReadBudget` | Stricter on results: the read that had to fail must return every event. Two unit tests bound its memory. No test of a route required the 503 that names `--memory-budget` any more. Mended by `TestReadBeyondTheBudgetFailsAndNamesTheRemedy`. |
| `TestOverdraftLimitIsTheCapacityOr512MiB`, for `TestOverdraftLimitGrowsWithTheBudgetUpToTheLargestSpan` | As strict. It follows the product back to the limit of 9eec188, and pins that to the byte. |
| `TestLargeResourceOfManyTracesIsAccepted` | Stricter: the same input must be accepted. No test pinned the limit of format version 5. Mended by `TestLimitOfSharedResourcesAtFormatVersion5`. |
| `TestResourceOfManyMebibytesAndTracesIsAccepted` | This expected failure had 256 traces and 16 MiB. It now has the README's smaller case of 2 MiB. |

## 3f64546 to 59744ab

Independent testers read the changed tests.

| Test | Verdict |
|---|---|
| `TestForkRestartsWithTwoDamagedLocations` | As strict. It also damages the new `fork` file. |
| `TestLimitOfAPatternAcceptsANameThatLasts` | Partly weaker: `job-runner` passed by its format alone, so it no longer tested recurrence. It is now `job-9998`, as the tester proposed. |
| Assembly's cluster test after a lost checkpoint | Stricter than at a89aa78 |
| `deliverCommand` | Slightly weaker: a duplicate test could pass with nothing applied. Mended in 0fe459b. |
| The export's fixture on `net.Pipe` | As strict |
| `TestFragmentsBeforeAnUpgradeDoNotAnnounceTheirFlow` | As strict. Its earlier values still apply to an upgrade that skips version 4. |

## 00573ce to ca925e7

An independent tester read the changed tests. Those not listed are as strict or stricter.

| Test | Verdict |
|---|---|
| `TestOperationsOfALargeClusterWaitForALeaderWithoutCalls` | Stricter for operations, which may make no call. It no longer counts other calls that a waiting operation might cause. |
| `TestClusterTimeDoesNotDriftBehindAProxyThatDelaysResponses` | Its delay became constant. The uneven one is back in the expected failure `TestClusterTimeIsExactBehindAProxyWithAnUnevenDelay`. |
| `TestCollectorAgentAnswersAnHTTPRequestAfterSlowProcessing` | It was deleted together with the agent's loopback port, and is restored with a slow exporter instead. |
| `link_chains_delay_sealing` | As strict. Only its disk budget doubled. |

## b77783a to 75d82c3

Four independent testers read the changed tests. Those not listed are as strict or stricter.

| Test | Verdict |
|---|---|
| The browser test `late.js` | Stricter. Its mocked response now matches its request, and it also checks a shortened range. |
| `TestProcessStopsAfterAJumpOfBothOfItsClocks` | Weaker. The node now corrects such a jump, so the test confirms the gap itself to reach the exit. |
| `clock_jump_postdates_arrivals` | Stricter on arrival times. A span that the script sends too late is no longer an error. |
| `export_loses_members_of_expiring_group` | Slightly weaker than its first version: it sends links in half of each bucket, and its control ignores `status`. It still fails without the fix. |
| `export_false_expiry_degrades_status` | As strict, but it can pass without the fix. |
| The fixture `logCluster` | Slightly weaker: it does not count the retryable refusals of a backlog. |
| The agent's `postJSON` and readiness probe | Weaker, because they retried 503. Both changes are undone. |
| `lost_metadata_after_restart_is_unrecoverable` | Its new check passed even without any record. It now requires one. |

## 75d82c3 to 10263c6

An independent tester read the changed tests. Two became expected failures because their fixes were undone: `agent_discards_deep_link_attribute`, whose Go test was deleted,
and `TestFlowWithMergedSiblingsIsNoFragmentOfItsOwnTornCopy`. `TestRefusalAfterAClockJumpOfAnIsolatedNodeIsRecordedAtItsTime` is weaker by [10 ms](unreliable-tests.md#two-clocks-compared-without-a-tolerance).
The others are as strict or stricter.
