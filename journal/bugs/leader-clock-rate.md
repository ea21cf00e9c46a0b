# A leader's stopped or fast clock moved cluster time

**Symptom.** On nine real processes, both clocks of the metadata leader stopped for 2 s. All nodes then backdated arrivals by up to 546 ms, and were outside
the bound of 100 ms for 48 s. In virtual time, a leader whose clocks ran 2% fast or slow took every node beyond the bound in 10 s.

**Cause.** A member disputed only a reading that was over 100 ms away. Smaller errors of the leader added up from heartbeat to heartbeat, and each later dispute
asked a majority that had already followed them.

**Fix.** A slew is the only reason for a healthy leader's time to leave a member's. So a member disputes a correction that is faster than the slew's 1%, and omits
one that opposes the slew, which the heartbeat's response now has. A drift that is slow enough to be followed takes cluster time 5 ms from the median wall clock,
starts a slew, and is not followed from then on.

| Option | Why not |
|---|---|
| Only a lower tolerance | It must allow the slew's 1%, so an error between 1% and about 3% still accumulates. Not built. |
| Dispute a correction against the slew, and then follow it | The majority corrects the leader only to within a ping's round trip. That rest added up to 364 ms in 10 s on busy processors, and never in virtual time. |
| No allowance for the member's own uncertainty | Behind a proxy with an uneven delay, joining members disputed, and the largest error rose from 74 to 113 ms. |
| The leader asks the members before each slew | A silent member would delay every control step by 300 ms. Not built. |

**Result.** On real processes with the leader's clocks off by -30% to 30%, the other nodes stayed within 46 ms. The leader's own arrivals were up to 103 ms
ahead, because its follower allows 100 ms from its own time.

**Test.** `TestWrongRateOfOneMachinesClocksReachesNoOtherNode`, with errors from -100% to 30%.
