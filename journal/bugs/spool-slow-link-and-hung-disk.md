# A slow link or a hung disk kept a spooling agent from a healthy cluster

A model tester found both.

**At 10 Mbit/s the spool never drained** under a live load of a third of the link. The replays doubled in each round trip whatever their latency, shared the link evenly, and all missed their arrival deadline
together. New requests took over 1.5 s behind them, and were spooled too.

All replays of an agent now share a congestion window in bytes, which follows the delay that they add, with a target of 0.2 s. A limit on the latency itself would leave one call at a time on a distant or slow cluster,
so the base latency is measured again whenever the window is at its minimum. A window for each service would multiply the queue by their number. The cost is a slow start of a few round trips.
Tests: `TestSpoolDrainsOverASlowLinkWhileNewRequestsReachTheCluster`, and the seeded `TestWindowFillsAnyLinkWithoutALongQueue`.

**With a hung spool disk, a service got no answers** after the cluster had returned. Only a finished replay ended its block, and a write had no deadline. A block now ends 5 s after the refusal that caused it.
A request waits for its write only until its client's deadline, and then gets 504. While a write is over 5 s old, no other starts, so the waiting copies are bounded, and requests get their whole timeout for the cluster.
Tests: `TestAgentWithAHungDiskAnswersInTimeAndReturnsToTheCluster`, `TestHungDiskEndsTheBlockOfAService`.
