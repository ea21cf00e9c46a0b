# The marks ended while a process was still paused

**Found by** the developer of the [marks for a silent node](silent-node.md).

**How it showed.** After a pause of 20 minutes, the root of a stored flow arrived alone and was announced as a new flow.

**Cause.** Every silence ended after 18 minutes, when Linux has dropped the connections to an unreachable machine. The kernel of a paused
process keeps them. New probes cannot show that for long, because the other nodes fill its listen backlog.

**Fix.** Each metadata replica opens a plain TCP connection 5 s into a silence, and keeps it. While the leader's has outlived its keepalive
timeout, the silence's end moves ahead. The silence of an unreachable machine still ends after 18 minutes.

**Tests.** `TestFragmentsAreMarkedWhileAProcessIsPausedForTwentyMinutes` was expected to fail.
`TestSilenceOfAPausedProcessOutlastsALeaderAndEndsWithThePause` and `TestSilenceOfAnUnreachableMachineEndsAfter18Minutes` check the bounds.

**Cost.** One connection for each replica and silent machine. The costs of a silence last until the paused process is resumed or killed.

**Still open.** A replica that restarts once the backlog is full cannot connect. Once [all have restarted](restarted-leader-ends-silence.md), they see an unreachable machine
(`TestSilenceOfAPausedProcessOutlastsARestartOfAllOthers`). Storing the pause in the metadata was rejected: if the machine then lost power,
its silence would never end.

A real new flow that is part of a stored one is not announced during a silence (`TestNewFlowThatIsPartOfAStoredOneIsAnnouncedDuringASilence`).
The remaining nodes receive the same bytes for it as for a torn trace, and cannot tell whether a cut-off node still reaches its clients.
Three narrower rules were considered, and each lets a torn trace through:

| Rule | Counterexample |
|---|---|
| No silence for a node whose last heartbeat lists no client | A client first connects after that heartbeat, or during the pause. |
| Only fragments that lack a service which the node has received | The same, and behind gateways every node receives every service. |
| Only fragments that lack all spans of a service | A balancer spreads one process's requests, or a trace visits two instances. |

Such a flow is stored, is listed as possibly partial, and is new in its first record after the silence.
