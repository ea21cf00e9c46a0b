# Refusals for memory, lost blocks and failed commits went unreported

| Symptom | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| `status` was OK while nodes refused 690 of 900 requests (`memory_refusals_status_ok`). | An independent tester | Only the admission queue set the overload flag, and the memory budget refuses without it. | Such a refusal sets the flag. The script passes. | `TestRefusalForLackOfMemoryIsAnOverload` |
| No alert covered `flowdedup_raft_lost_blocks`. | The metric's developer | It was added without one. | `FlowdedupStoredTracesLost` | `alerts_test.yaml` |
| A trace whose request ended as `unconfirmed` after 8 s was not marked `may_be_partial`. | The marks' developer, from reading | The refusal was recorded at the failure. The traces that the request would have joined opened up to a window before its arrival. | The refusal starts with the wait for the commit. A heartbeat reports the oldest such wait, and the frontier stays before it. | `TestUnconfirmedRequestMarksTheTracesOfItsArrival` |

Recording a refusal once a commit is slow would mark the records of a cluster that has lost nothing, so that was not built.

**Cost.** Each request takes a mutex twice; throughput was not measured. A commit that hangs holds the frontier until it fails.
