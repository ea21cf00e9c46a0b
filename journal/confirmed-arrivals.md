# Two clocks confirm each arrival time

**Problem.** A machine cannot see a fault of both of its clocks. A suspension backdated arrivals by 500 ms until the next heartbeat, and a jump
below the [gap detector's](bugs/clock-jumps.md) 250 ms postdated them by 139 ms. On the metadata leader, either fault spread to every node with the next
heartbeats: in a test, a healthy node was 138 ms ahead.

**Choice.** Each commit already involves a second machine. The follower returns the bounds of its cluster time after its sync, a moment between
every receipt and the acknowledgement. The writer checks that the last arrival is not over 100 ms after it, and that the first arrival plus the elapsed
monotonic time is not over 100 ms before it. A refuted block goes to the standby stream, like one with a slow follower, so a faulty follower fails no
request. If that follower refutes it too, the writer is the faulty one: it cancels both copies, takes the median time of the members, and answers
`DEADLINE_EXCEEDED`.

Followers cannot catch an error that the leader has given to all nodes. So a member no longer follows a reading at once unless [a slew explains it](bugs/leader-clock-rate.md). It
repeats its heartbeat with `IsClockDisputed`, and the leader takes the members' median before it responds. A leader's lead of over 5 s is left alone,
because it is a deliberate step, and the gap detector removes a jump of that size.

| Option | Why not |
|---|---|
| The follower waits until its own pause or suspension is examined | It adds a round trip after each scheduling delay. It widens its upper bound by the unexamined time instead. |
| Stop the stream after a refutation | A seal needs the metadata leader, and a follower's seal keeps the block with its wrong time. |
| Give the requests new arrival times and repeat the block | They are in each record's checksum, and may fall into another epoch with other rules. The client's retry does the same. |
| A gap detector with a limit of 100 ms | It needs several times as many timer events on an idle node, and still misses a suspension. |
| The leader pings the voters before every version | A round trip in every epoch, and a held heartbeat could still carry a later jump. |

The limit was first the whole 100 ms. Recorded histories then had arrivals 102 and 104 ms off, because the follower's own time may be 5 ms from the
wall clocks and both readings are rounded. The limit is now what remains of the bound after those: 93 ms.

**Cost.** About 35 bytes in each append's response, and one more reading of the clocks for each request. After a fault, the faulty node's requests fail until
its time is within 100 ms again: one request after a suspension, and for 40 ms after a jump of 140 ms, since cluster time cannot decrease.

**Limits.** Two clocks that jump together, and a leader that jumps while none of its pings is answered, still move cluster time. Without a trusted
source nothing can tell them from a pause.
