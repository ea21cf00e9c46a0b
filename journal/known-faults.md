# The known faults of 6669f42, and their tests

Each test below was run once against that release, and failed as stated. Black-box and browser tests used its binary, and the
rollout tests its chart. Those marked * run in the test's process, so they were copied into 4df9c18, the same code in today's
packages, without the lines that use newer features.

| Fault | Test | At 6669f42 |
|---|---|---|
| Two windows of an ID are merged | `TestLinkBringsFurtherWindowIntoGroup` | The stored trace has the other window's link |
| Spans in field 1000 vanish | `TestSpansInTheDeprecatedFieldAreStored` | 0 of 3 are stored |
| A piped configuration is ignored | `TestConfigurationIsReadFromPipe` | The zone is empty |
| Abandoned requests are saved | `TestAbandonedRequestsAreNotSaved` | The span is stored |
| Late failures look healthy | `TestLateFailureIsCountedAndItsStoredTraceKeepsTheWarning` | 0 late errors |
| Traces under an external parent | `TestTraceDurationsAndExternalParents` | No `external_parent` |
| Staging displaces production | `TestEnvironmentsAndNamespacesAreDistinctFlowsByDefault` | 1 flow instead of 7 |
| Shared span IDs | `TestSharedSpanIDsKeepTheDirectionOfCalls` | Edges are reversed |
| Changed options are ignored | `TestChangedOptionsApplyOnceAndNeverShortenRetention` | 7 days instead of 90 |
| One value fails a JSON batch | `TestEverySpanOfAJSONBatchIsStoredOrReportedToItsSender` | INVALID_ARGUMENT |
| The export is blocked | `TestTraceThatCausesAnInternalErrorIsSkipped`*, `TestStatusNamesNodeWithoutExportEndpoint` | The batch fails; the health is `ok` |
| The web page states false things | `TestWebPage/default_bucket` and `/late_spans` | All ten cases fail |
| Late spans of many services | `TestLateSpansOfManyServicesDoNotStallDecisions` | Not sealed after 150 s |
| Storing ignores the disk | `TestLargerBudgetResumesStoring`*, `TestNodesOutliveDisksThatAnotherProgramFills`* | The budget is exceeded; nodes exit with ENOSPC |
| Reads exhaust memory | `TestConcurrentScansStayWithinTheMemoryBudget`, `TestConcurrentReadsOfALargeSpanStayWithinTheMemoryBudget` | 352 MiB of 256; 846 MiB of 683 |
| A restore drill stops the cluster | `TestRestoreDrillLeavesLiveClusterUntouched` | "another process has registered with this node's ID" |
| Slow uploads block clients | `TestSlowUploadsDoNotBlockOtherClients` | Refused for memory |
| Damaged Raft stores | `TestStoreWithMissingOrResizedFileIsQuarantinedOrReadable`*, `TestStoreOfUnsupportedVersionIsRefusedUnchanged`* | A panic; the store is not refused |
| Helm rollouts | `TestRolloutWaitsForCopies`, `TestPodsAreReadyWhileOneIsDownOrAllRefuse` | Records are unreadable; `/readyz` never passes |
| New formats reach old nodes | `TestRollingUpgradeFromPreviousRelease` | No format version. The crash itself needs two builds that are no longer supported. |

Running them showed that four tests had failed there for another reason first: an unknown flag, a missing field, a status text,
or another fault in the same test. They were split or reordered.

## Found beyond them

| Fault | Fix | Test, which fails without it |
|---|---|---|
| `new_since` omitted a flow whose earlier records were all `may_be_partial` | It shares the rule of `new` | `TestManyFlowsFirstSeenDuringARejectionAreNewOnceAfterIt` |
| The source of a waiting link lost its [late-span warning](late-spans.md) | Provisional members are checked | `TestSourceOfAWaitingLinkKeepsItsLateWarning` |
| Stalled downloads kept the [read memory](read-budget.md#cost) | They are dropped when a read waits | `TestStalledDownloadsDoNotBlockOtherReads` |
| A damaged `node.json` stopped its node | It rejoins with a new store ID, and deletes nothing | `TestNodesRejoinWithFaultyDisks`, `TestDamagedIdentitiesOfAllNodesLoseNothing` |
| A flow's history listed a bucket that another shard had expired, and that answered 404 | It ends at the highest expiry of all shards | The simulation, in 14 of the first 50 or so seeds with expiry |

Reads still fail with 503 while other programs fill most disks completely, [on purpose](full-disk.md#another-program-takes-the-last-byte).
