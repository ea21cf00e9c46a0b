# One slow machine kept the cluster behind

Found by the developers in benchmarks ([checkpoints.md](../checkpoints.md)): with one node at about half speed, the cluster stayed overloaded
for 15 minutes, and missed the deadline.

## Cause

Partitions and shard leaderships were spread evenly, whatever a node's speed, and pacing limits every node to the slowest. The stall
detector moves work only if there is no progress at all, and returns all of it after a minute.

## Fix

A node that advances, but stays over 10 s behind for 20 s while most others keep up, gets half of its share of the partitions, and leads no
shard. The share doubles again every 10 minutes. The node stays live, so nothing is marked.

In the simulation with one of five cores at half speed, the excess lag was 7 to 17 s until the load ended. It is now zero within 140 s of the fault.
A first attempt waited 30 s, and failed at an eighth of the speed: the stall detector always came first.

## Cost and limits

A node that was slow briefly has less work for 10 minutes. A slow node still delays or refuses its own clients' requests, and remains a follower of
streams. The benchmark on separate machines was not repeated.

## Tests

`TestClusterCatchesUpDespiteASlowMachine` and `TestSlowNodeGetsFewerPartitionsAndRegainsThem` failed without the fix.
