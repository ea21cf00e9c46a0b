# Torn traces were announced as new flows

## How it showed

| Case | Found by |
|---|---|
| A node that was cut off for over 11 s refused requests for lack of a follower. The rest of those traces was stored as `new`, without `may_be_partial` (`no_follower_refusal_unmarked`). | Independent test of the core |
| A cut-off node refused spans and then lost its disk, or could not write its file of refusals. | Independent check of the promises |
| After every node was killed, exporters dropped spans, and 12,715 torn flows were announced. | A developer's run on separate machines |
| Sealed records read `new` while a node was cut off, and changed when it rejoined (`sealed_record_new_reverts`). | Independent test of the core |

## Cause

The cluster took a node's silence for evidence that it had refused nothing. It assumed a refusal only for the first 3 s, and relied on
the node to report the rest later. Sealing did not wait for that report. Ingest also recorded refusals at five call sites, and the
failures of the append itself were at none of them.

## Fix

- Every failed request passes through `recordFailure`, which records each refused or unconfirmed one. Failures that are the client's own
  doing are not recorded, since one client could otherwise suppress all announcements.
- A node receives spans only under a lease of 12 s. When the leader gives up on a node, or sees a new process of it without an orderly
  stop, it counts the whole rest of that lease as a refusal. The node closes its OTLP ports when the lease ends, so a long absence marks
  nothing further.
- A gap of half a lease between two commits counts as a refusal, with one further lease and the connection backoff of gRPC clients.
  The first version lacked the backoff. An independent test of the core then had Collectors deliver their queues 42 s after an outage of 90 s,
  into unmarked records (`closed_ports_backoff_tears_traces`).
- A heartbeat carries the time up to which it lists refusals, and the frontier waits for that time from every live node. A period can
  therefore not be added behind the frontier, and a mark is final before its trace is decided.

The lease must outlast the time for which one failed machine can keep the metadata from committing, or the loss of the leader would
close every port. That gave 12 s, plus the time for which nodes search for the leader.

An independent test of the core found three gaps in the first version:

| Gap | Fix | Test that failed without it |
|---|---|---|
| A restart just after a heartbeat lost that heartbeat's refusals, which waited for the next control step (`quick_restart_loses_refusal`). | They are added whenever a process stops being live. | `TestRefusalInTheLastHeartbeatSurvivesAQuickRestart` |
| A node that was cut off during its removal went on refusing (`removed_node_refusal_unmarked`). | A leaving node closes its ports. The removal waits until it has said so, or is down. | `TestRemovalWaitsForClosedPortsOrMarksTheLease` |
| A stop of all nodes by SIGTERM for 3 s was not marked (`graceful_outage_unmarked`). | The orderly stop of the last live node is marked. | `TestShortOrderlyStopOfAllNodesIsMarked` |

A machine that cannot close its connections needed [a further rule](silent-node.md).

## Cost

- One crash marks about 15 s plus a window on each side, where it marked 3 s. A flow that first appears then is announced with its next record.
- Without a metadata quorum, ingest stops after 12 s.
- Decisions wait for the slowest live node's heartbeat.
- The commit and the file sync before a first refusal are gone at format version 5.

## Tests

`TestNodeThatIsCutOffMarksWhatItRefusesAndThenClosesItsPorts` failed without the fix. The metadata's
`TestSilenceCountsAsRefusalUntilTheLeaseEnds`, `TestOutageOfAllNodesCountsAsRefusal`, `TestQuickRestartAfterACrashCountsAsRefusal` and
`TestFrontierPassesARefusalOnlyTogetherWithItsRecord`, and ingest's `TestEveryFailureOfAnAppendIsRecordedAsRefusal`, cover the parts.
Both scripts pass.
