# Check of the tests that format 6 replaced

A model that wrote none of the changes compared the tests of limits, connections and marks with those of 43a59d3, and with the contract.
It read each changed or replaced test below in both versions. It checked the deleted ones by group, and read only samples of them.

## Restored
| Test | What it had lost |
|---|---|
| `TestBacklogThatExceedsTheLogsArrivesInBursts` | The second client of the service. It now retries, and all its spans must arrive. |
| `TestIdleTimeDoesNotAdmitAFloodAboveAFixedLimit`, `TestFloodIsLimitedBeforeItFillsTheLogs` | The wrong client clocks |
| `TestBacklogDoesNotRaiseTheAverageAboveAFixedLimit` | The whole test. A fixed limit has no credit for an outage any more, so it expects 200 s of the rate, not 300 s. |
| `TestBacklogOfAServiceBelowItsFixedLimitArrivesAtThatLimit` | A change of leader during the backlog |
| `TestServiceNamesTakeBoundedMemoryAndExpire` | The counts of the healthy service |
| `TestPostponedMemberSealsNoBucketThatLacksALargeRepresentative` | The large claim without a mark, which a migrated directory can still have |
| `TestLargeResourceOrScopeIsRefusedOnlyWithManyTraces` | The refusal of 1 MiB. With 300 traces that was the limit of format 4; the test now uses 2,400. |

## Still weaker than before
A flood cannot be limited early without telling it from a backlog, and that detection had to go. The contract requires only that no other service
is refused first. Both tests allowed 100% of the logs, and now assert the documented 90%.

| Test | Earlier bound | Measured now |
|---|---|---|
| `TestFloodIsLimitedBeforeItFillsTheLogs` | 85% of the logs | 89% |
| `TestFloodOfTheFirstServiceOfANewClusterIsLimited` | A limit within 90 s | 186 s |

## Following a changed definition
| Tests | Definition |
|---|---|
| `TestLargeTraceDelaysNoLaterBucketOfKnownFlows` | Sealing waits for the verdict on a never-seen flow. `TestVerdictAndSealingWaitForAnEarlierRecordOfAnotherShard` asserts that case. |
| Backlog detection, `flowdedup-on-limit`, name patterns | A request of one limited service is always refused retryably. Names beyond 65,536 share a quota. |
| PING, GOAWAY by age, abandoned gRPC requests, reconnection after a denial | Neither frame may make a client lose spans, and a request whose connection broke may be saved whole. The HTTP case is unchanged. |
| Silences, queues, proxies, backoffs, the 40 new flows of the overload simulation | The subset rule, and marks of a fixed period, whose ends are tested to the millisecond |
| Short partitions | Only a refusal, a node's failure or an outage of the metadata marks. A metadata leader that is cut off for 5 s is replaced in about 1.2 s and never marked down, so it marks only what it refuses. |

## Open
If the second client of the backlog test retries all its pending spans as one growing request, the backlog does not drain in two hours. With requests of a fixed size it does.
