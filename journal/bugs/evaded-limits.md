# Floods evaded the service limits and pacing

**Found by** reviews of the code. None had been run before.

## Fixed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| During any service's limit, another could fill the store with new flows of known labels. A fixed limit made that permanent. | Every record near a rejection or refusal was taken for torn, and charged to nobody. | Only a marked record is taken for torn. It counts like a recurring flow, so even torn shapes have a bound. | `TestFloodWithKnownLabelsIsLimitedDuringAnotherServicesLimit` |
| Five hosts with one constant trace ID each counted no repeated span. | A service had one majority vote, in which the IDs cancelled each other. | A node also follows 1,024 IDs by hash, and counts their spans after the first 200,000. Runs below 8 spans do not vote there. | `TestHostsWithAConstantTraceIDEachAreCounted` |
| In a model of 1,000 nodes at 1.5 times their capacity, the lag reached 119 s. | The floor of 10,000 spans/s a node exceeded the load. | The cluster's floor is at most a million spans/s. | `TestOverloadOfAThousandNodesIsPaced`; no real cluster of that size was run |

**Cost.** With a store that is 80% full, a service whose torn shapes are half of the store ahead of the pace is limited.
`TestStoredTraceIsChargedToTheServiceThatMadeItNew` required that a torn shape is free, and now that it counts as stored but not as new.

## Fixed later

These reproduce with the meter or the policy alone, and were not run on a real cluster. Each test failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Of service names that each last four requests, a quarter of the spans was charged to the pattern. | A second request made a name count as a healthy service. | Once 8,192 names have recurred on a node, a new one belongs to its pattern for 10 s. | `TestServiceNamesThatLastAFewRequestsAreChargedToTheirPattern`, `TestLimitOfAPatternAcceptsANameThatLasts` |
| A pattern lost its usage whenever a node evicted names; found by one of the new tests. | Eviction ranked by accepted spans, which count for the names. | The charged spans count too. | `TestEvictionKeepsTheUsageOfAPattern` |
| After a rise in the cluster's first 90 s, the logs needed 132% of their space. | The baseline was the mean since the start, which soon included the flood. | From 10 s after the first span, the baseline follows changes as slowly as in an old cluster, [now only during a flood](first-service-flood.md). | `TestFloodThatFillsTheLogsSlowlyIsLimitedInANewCluster` |
| With one trace from 15 services, assembly needed 153% of its memory. | No service had a tenth of the traffic, and nodes did not report those below a sixteenth. | Services that have doubled with a constant ID are judged by their sum. Nodes report those above 1/128 of the repeated spans. | `TestOneTraceOfManyServicesIsLimitedBeforeItFillsTheMemory`, `TestEachServiceOfASharedTraceIsReported` |

**Cost.** During such a flood of names, a healthy new service that matches the limited pattern is rejected for 10 s on each node, instead
of for one request. A large service that connects to a new cluster after the others is limited if the logs or the memory run short.
A heartbeat can list 127 more services.

## Open

| Flood | Obstacle | Test |
|---|---|---|
| Service names that each last well over 10 s | A higher age rejects healthy new services for as long. | `TestServiceNamesThatLastAMinuteAreChargedToTheirPattern` |
| One trace from 128 or more services alike | The metadata holds 128 automatic limits. It needs a limit by trace ID, which was not built. More limits would only move the threshold, and would hit healthy services that each start a long trace. | `TestOneTraceOfHundredsOfServicesIsLimited` |

The rejection of a recurring name for 10 s breaks the promise that a pattern's limit rejects only names that have not recurred
([now only for names of the flood's format](pattern-limit-healthy-names.md)). At its second request, such a name cannot be told from one of the flood. The fix stays,
because without it that flood makes the cluster refuse every service.
