# Idle cost and saturation at 200 nodes

## Problem

The busiest nodes of `flowdedup up --nodes 200` missed 3% of a core and 60 MB. On saturated cores the cluster lost its
metadata leader repeatedly.

All runs here had 200 nodes on at most four cores of a busy 32-core machine, and each was made once. CPU figures of one
build varied by a third with that machine's load. RSS includes 35 MB of shared file pages, mostly the binary.

## Idle cost

| Build | Sum of CPU | Median node | Metadata leader | Busiest other node | Highest RSS; after load and kills |
|---|---|---|---|---|---|
| Before; saturated, and without a stable leader | 356% | 1.8% | | | 67 MB |
| The changes below | 159% | 0.6% | 3.1% | 2.0% | 60 MB |
| Also a heartbeat every 2 s | 145% | 0.6% | 2.4% | 1.9% | 56; 65 MB |
| Also 2 MiB memtables, and idle collections after 2 MiB of garbage instead of 20 s | 96% | 0.4% | 1.6% | 1.1% | 57; 59 MB |
| The same with the recovery changes, on a busier machine | 115% | 0.5% | 1.9% | 1.5% | 55; 58 MB |

The second row's changes were **not measured separately**. Their evidence is a profile or a count of calls.

| Change | Evidence |
|---|---|
| A new cluster gives each node consecutive partitions, and has 16 bands up to 256 members | 72 calls a step become 25. Later moves scatter partitions again. |
| Relays are evenly spaced, and lead no shard | With rendezvous hashing, cells per node are Poisson distributed. |
| A shard leader commits small reports together, every 2 ms a member | 40 reports a second become 2.5 batches. |
| A handler's stack is grown once, while it is empty | Stack growth was 23% of the leader's profile, and is 5%. |
| One processor, with over four processes a core; no Raft ticks without a replica | The scheduler was 20% of a node's profile, and is 10%. |
| Unused connections close after 15 to 30 s, and an idle process returns memory | A node that had once called every member kept 780 descriptors and 12 MB of stacks. |

## Saturation

It was a defect: the cluster stayed collapsed after the cores were free again. Streams that stop while there is no leader
cannot be sealed. Relays timed out on them, so readers asked every holder, for eight steps at once and again every second
or two. Each node also retried about five stream operations. The metadata nodes got only their fair share of the cores,
1 to 2% of one, which is too little for a leader.

The test confines the idle cluster to one core with 150 busy loops for 25 s, and then gives it two or four cores.

| Build | Two cores | Four cores |
|---|---|---|
| A second relay before the holders; a leader restarts after 15 s without a commit instead of 3 s | Not recovered after 47 s | Not recovered after 46 s |
| [Ten times longer timeouts](experiments/congestion-timeouts.patch) while many peers answer late | Not after 79 s. A wrong guess: the load came from polling, not from timeouts. | |
| Also a backoff of wide retries | Not after 79 s | |
| Also steps in order, and operations that wait until a heartbeat has found the leader | A leader after 10 s, lost again | Current after 24 s |
| The same with all but the metadata nodes at niceness 10 | The leader stays, but the lag grows | |
| **Kept:** backoff, ordered steps and waiting operations | | Current after 21 s |

**Not solved:** a load that needs more than the cores still deposes the leader, because Raft's timeout is fixed. On about
three cores, 15,000 spans/s with kills passed, and 25,000 had not recovered 2 minutes after the load. Lowering the priority
of the other nodes in `up` would keep the leader, but starve them beside any other program.
