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

## Open

All three reproduce with the meter or the policy alone. No fix was built.

| Flood | Result | Obstacle | Test |
|---|---|---|---|
| Service names that each last four requests | A quarter of the spans is charged to the pattern. | A name that has recurred looks like a new healthy service, which the pattern's limit would reject. | `TestServiceNamesThatLastAFewRequestsAreChargedToTheirPattern` |
| A rise that starts in the cluster's first 90 s; from 120 s on it was limited | The logs need 132% of their space. | The baseline includes the flood, which looks like a large service that connected later. | `TestFloodThatFillsTheLogsSlowlyIsLimitedInANewCluster` |
| One trace from 15 services; from one it is limited in time | Assembly needs 153% of its memory before the limits start. | No service has a tenth of the traffic. Reports name no trace ID, so the leader cannot tell which services share it. | `TestOneTraceOfManyServicesIsLimitedBeforeItFillsTheMemory` |
