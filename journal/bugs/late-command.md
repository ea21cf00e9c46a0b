# A command that had timed out was applied when the quorum returned

**Found by** an independent test of the core (`command_applies_after_timeout`).

**How it showed.** A leader that had just lost its quorum answered a shorter `retention` with 503. When the other nodes returned, the
change was applied, and stored traces expired.

**Cause.** The deadline was compared with the time of the proposal. The entry stayed in that replica's log, and committed when it led again.

**Fix.** The leader confirms its quorum before it proposes a command. If the quorum fails after that, the outcome is unknown to any
protocol, since a majority may already have the entry. docs/cluster.md promised more, and now says so.

**Test.** `TestCommandThatALeaderGetsWithoutAQuorumIsNotAppliedLater` failed without the fix.

**Cost.** One round trip for each operator's command.
