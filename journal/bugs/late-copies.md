# Under load, missing copies of logs were restored at 4 MiB/s

**Found by** the developer of [checkpoints](../checkpoints.md#causes). At 780,000 spans/s, most streams of a dead node expired before they had a
second copy, so one more disk failure would have lost acknowledged spans.

**Cause.** All copying was paced after a late commit and while decisions were behind, which under high load is always.

**Fix.** A stream with fewer than two complete copies is not paced. Copying still yields the processor to requests, and a target works only half of
the time. Streams that have two copies, as in a drain, stay paced, and so do checkpoints and shards, which no longer share that rate with the logs.

**Test.** `TestCopiesAreRestoredPromptlyWhileCommitsAreLate`. Without the fix, 14 of 32 MiB were restored in 6 s.

**Cost.** Requests to the other nodes are slower while a busy cluster restores copies. Before pacing existed, the slowest took 1.8 s at 780,000
spans/s, against 0.5 to 1.2 s with it and another change, and one earlier run had refusals. Those runs were not repeated.
