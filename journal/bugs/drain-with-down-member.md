# A drain that could not finish was accepted

**Found by** an independent test of the operator's commands.

**Symptom.** With four members, of which one was down, `node drain` of another waited without end.

**Cause.** The check for three remaining nodes counted members that were down, on which no replica can be placed.

**Fix.** Only live members count, and the error names the others. A drain during which a member fails still waits for its return.

**Test.** `TestDrainNeedsThreeOtherLiveNodes`.

**Cost.** A drain that would leave under three live nodes is refused until the others return.
