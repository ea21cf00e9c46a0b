# A suspended machine backdated arrivals

**Found by** an independent test of the core (`suspended_node_backdates_arrivals`).

**How it showed.** After a suspension of 2 s, a node gave a span an arrival 2 s before it was sent. The span was late, but was merged into a stored trace.

**Cause.** Cluster time advances with the monotonic clock, which stops in a suspension. Only the next heartbeat corrected a follower. A
leader passed its error on to every member.

**Fix.** Before an append, a read or a heartbeat, a node compares its two clocks. If the wall clock has gained 100 ms, it pings other members,
and adds as much of that gain as it is behind their median. A mere step of the wall clock therefore changes nothing. Refusing requests until the
next heartbeat was rejected, because each such step would mark records, and it would not correct a leader.

**Test.** `TestSuspendedMachineBackdatesNoArrival` failed without the fix for the leader. The script shows the case of a follower, and passes now.

An independent attempt to break the fix found that a node went on with its old time if no member answered within 300 ms
(`suspension_check_fails_open`). It now tries for 2.3 s, and then refuses the request.
`TestSuspendedMachineWhoseNetworkResumesLaterBackdatesNoArrival` failed without that. Those 2.3 s then made a leader's
heartbeat responses time out while only restarted members, which have no time, answered (`clock_step_blocks_leader_heartbeats`). Heartbeats
now wait for one attempt. `TestLeaderWhoseTimeNobodyConfirmsAnswersHeartbeatsInTime` failed without that.

**Cost.** Two clock readings for each request. After a step or a suspension, requests wait for one round trip, or 300 ms if a member is down.

**Limit.** If both clocks stop, nothing on the machine shows the suspension before the next heartbeat.
