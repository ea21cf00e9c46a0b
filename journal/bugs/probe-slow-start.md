# A healthy node with a long round trip could stay evicted

**Found by** an independent test of the operator's tools, from reading.

**Symptom.** A strict probe needed more than its 2 s from a round-trip time of 150 ms on, whatever the bandwidth. An evicted node stays down until
it passes one. Plain sockets with the probe's sequence of messages took 2.05 s over Linux TCP with that delay. No cluster was run on such a link.

**Cause.** TCP's slow start takes about ten round trips for 256 KiB in each direction. A failed probe closes its connection, so the next one starts
from the initial window again. The simulated network has no congestion window, and could not show that.

**Fix.** A probe first measures the round-trip time, and extends its timeout by the round trips of the slow start.

**Test.** `TestProbeAllowsForSlowStartButNotForLowBandwidth`.

**Cost.** One more ping. A strict probe fails up to eight round trips later, and an ordinary one up to two. By calculation, both now pass up to
a round-trip time of about 330 ms on a new connection.
