# The replay of a lost checkpoint never ended

**Found by** an independent tester: `lost_checkpoint_stops_cluster`.

**How it showed.** After two of five disks were emptied, no bucket was sealed, and every node refused spans.

**Cause.** Since [an earlier fix](windows-after-loss.md), a loss leaves the checkpoint's time in the metadata. The scheduler restarts a partition that is
30 s behind that time, and a replay starts `window + lookback` before it. The tests had a short lookback.

**Fix.** A partition is not restarted for the checkpoint whose loss it replays, as owner or as successor. A standby only copies segments.

**Tests.** `TestReplayOfALostCheckpointEndsWithALongLookback` fails without the fix, and the script passes. Two assertions that the earlier fix had
relaxed are narrower now. A span may wrongly count as late only within its own trace's window, if that opened before the cursor at the loss.
From format version 5 on, a checkpoint may be incomplete only until the cursor has advanced by one window.

**Cost.** None.
