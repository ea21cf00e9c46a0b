# Placement, cluster time and refusal

These choices come from reasoning about counterexamples. The rejected options were not built.

## Placement keeps the current assignment
Rendezvous hashing with bounded loads, recomputed from the member list alone, moves partitions between
surviving nodes when the bound shifts. Each move replays `2 * (window + lookback)` of indexes, just when
a takeover needs that capacity. So the leader starts from the current assignment and uses the hash only
to choose among the least loaded nodes. Tests check that a failure moves only the failed node's
partitions, that a join moves partitions only to the new node, and that loads differ by at most one.

Followers use a ring instead. With independent rendezvous choices the number of writers per follower is
Poisson distributed, and among 1,000 nodes some would follow five. A ring sorted by zone and machine,
shifted by the size of the largest domain, is a permutation.

With three zones on five nodes, the only node of a zone holds 16 shard replicas and the others 8. Two replicas above the
mean now count as one leadership, so it leads at most one shard instead of three or four. The weight is an estimate, and
the gain under load was not measured. Partitions stay even, because moving one costs a replay.

## The clock is corrected by intervals, not by midpoints
A heartbeat shows that the leader's time lies in `[reading, reading + round trip]`. Taking the midpoint
would move a node by half of any pause that fell inside the exchange. Clamping the current offset into
the interval ignores such samples without any filter or threshold.

## Refusal looks at the median and the maximum
With one threshold on the slowest partition, the threshold must exceed a takeover, about 30 s. At three
times capacity a lag of 55 s is 165 s of work, which misses P2. Overload delays most partitions and a
failed machine only its share, so the median partition gets a limit of 20 s (60 s of work) and the
maximum keeps 55 s. [independent-check.md](independent-check.md) has their behaviour under real overload, and
[overload.md](overload.md) what replaced them.

## Removal has two phases
A draining node keeps accepting spans, so it always holds a few recent streams. Removing it at once would
leave those with one copy. `node remove` therefore first makes it seal its streams, and deletes the
member once they have been copied.

## Recovery without a quorum
The surviving replica may lack committed versions on which other nodes have acted, such as a stream with
acknowledged spans. Every node holds the whole state, so the new leader takes the newest version among
the reachable members. It then skips 2^32 versions and 2^20 stream IDs, so that nothing that the lost
replicas committed can be confused with the new history.

I first assumed that forcing the shards once, in the command, was enough. The simulation left shards
leaderless when the commanding node died midway, or when the survivors restarted before their group had
removed the lost replica. Each voter now forces a group that stays leaderless with a removed member,
unless the metadata lists a voter that its own membership lacks, which indicates an old disk.

## Observed failover
Six processes at 5,000 verified spans/s with a 2 s window: pausing or killing the metadata leader raised
the decision lag from 1 s to at most 8 s, of which 5 s is the time that a new leader waits before it
marks any member down.
