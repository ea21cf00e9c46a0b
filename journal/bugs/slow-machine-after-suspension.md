# A slow machine regained all of its work after a suspension

**Found by** CI. On 7d3a50f, seed 2 of `TestClusterCatchesUpDespiteASlowMachine` lagged by over 10 s four minutes after one node had slowed to an eighth.

**Cause.** [The first fix](slow-machine.md) halved a share only after 20 s in which the lag never fell to 5 s, and compared the lag with 10 s only at their end.
Each report lowers the lag by 5 s, so the measurement started late and restarted often. Meanwhile the stall detector suspended the node, which removed the
lag and discarded the measurement. A minute later the node regained its full share, and fell behind again. That happened in 2 of 8 seeds.

**Fix.** The measurement starts at any excess lag, and is discarded only after a whole report interval without one, or if half of the nodes lag.
After its 20 s, the first lag above 10 s halves the share. A suspension ends the measurement early. A node that stalls without having advanced while behind keeps its share.

In 16 seeds, the share is halved 27 to 58 s after the fault, and the lag last exceeds 10 s after about 60 s. The test allows 240 s. From 100 s on, the lag stays below 2 s.

**Tests.** Both slow cases of `TestShareIsHalvedOnlyAfterAGradualLag` failed without the fix. The simulation test is strict again, as it was before 00573ce.

**Cost.** A node that is slightly behind and then stalls has half of its share for 10 minutes. No format changes.
