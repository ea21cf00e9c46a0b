# A deleted copy counted as complete during an upgrade

**Found by** an independent tester, from reading. It was reproduced on the metadata state, not on processes.

**Symptom.** Before format version 5, a sealed stream's follower was dropped and later chosen for a copy again. It counted at once, so
`status` and `/rolloutz` saw two copies while one disk had the stream.

**Cause.** The process that wrote a copy counts without a confirmation, unless the copy has `WasDropped`. Earlier formats lack that field.

**Fix.** Before version 5, a copy of a sealed stream counts only once it is confirmed. The report of unavailable streams would then be
wrong after each failover, so it still trusts an original holder, but only among the first two copies. A new copy is always appended.

**Test.** `TestDroppedFollowerIsNoCopyBeforeFormatVersion5` failed without the fix.

**Cost.** Before version 5, `status` is `DEGRADED` from each seal until both holders have confirmed. A leader of an earlier release still has the bug.
