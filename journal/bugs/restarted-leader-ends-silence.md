# A restarted leader ended the silence of a paused process

**Found by** a test run under load, in which `TestSilenceOfAPausedProcessOutlastsALeaderAndEndsWithThePause` failed.

**How it showed.** In 12 of 225 repetitions, the silence ended after 18 minutes although the process was still paused. Torn traces could then be
announced as new flows.

**Cause.** Every metadata replica [keeps a connection](long-pauses.md) to the paused process, but only the leader's counted. A replica that restarts
once the listen backlog is full cannot connect. The test failed when the restarted leader won the election again.

**Fix.** Each replica lists the addresses of paused processes in its heartbeats. The leader extends a silence while any live member lists its address.

**Test.** `TestSilenceIsExtendedWhileALiveFollowerIsConnectedToThePausedProcess` lets only a follower connect, so it does not depend on who wins an
election. It also checks that a stopped node's last report does not count. The test that found the bug is unchanged.

**Cost.** Heartbeats have the optional field `PausedAddresses`. It is sent only during a silence, which needs format version 5.
