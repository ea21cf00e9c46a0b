# A node with a stopped clock called an acknowledged trace unknown

**Symptom.** While the clocks of one of nine real processes had stopped, it explained a trace that was acknowledged 50 ms earlier as one that never arrived.

**Cause.** An explanation waits until assembly has passed the time of the request, and only the reading node's clock gave that time.

**Fix.** The node first takes the time of most members, and adds the 100 ms by which a writer's clock may lead. An explanation takes that much longer,
and up to 300 ms more while a member is silent.

**Test.** `TestNodeWhoseClocksWereSuspendedExplainsAnAcknowledgedTrace`.
