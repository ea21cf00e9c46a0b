# Spreading large metadata changes through the members

## Problem

Every member has the whole state, and got each delta from the leader. When one of three zones of 1,000 nodes fails, two thirds of the streams are sealed,
each with up to 375 extents. That is 1.2 to 2.4 MB of deltas, depending on the sizes, and 0.8 to 1.6 GB from one machine. The deltas travel in heartbeat
responses, which time out after 3 s, so healthy nodes would be marked down below about 2.5 Gbit/s.

The floor is one copy into each member, which is nothing for that member. Only the single sender is a problem.

## Options

| Option | Result |
|---|---|
| Encode extents compactly | Calculated: half the bytes, and still quadratic. |
| Keep a digest in the state, and let holders fetch the extents | Not built. `declare-lost` continues the metadata from any member's state, which would no longer have the content of sealed streams. New streams, copies, confirmations, partitions and the snapshots of restarted nodes would still come from the leader. |
| A fixed tree of relays | Not built. A third of its inner nodes has just failed, and is not marked down yet. |
| **Referrals** | The leader sends 4 MiB of each publication. Each member whose heartbeat then shows that version can take four others. |

A source has sent a heartbeat a moment ago, so it is almost never dead. If it is, its four members lose a second and get another source. Routine deltas stay
below the budget, so a healthy cluster makes no referral. Every state stays identical, and no reader of it changed.

The price is that each member keeps its last 256 deltas, at most 8 MiB, and copies its state for each delta instead of each response.

## Results

`TestLossOfAZoneCostsTheLeaderFewCopiesOfTheSeals` runs the metadata service on simulated machines, crashes the leader's zone, and seals 250,000 extents.
Its time is virtual and its network has no limit, so it measures bytes and not delays.

| Nodes | One copy for each survivor (calculated) | Sent by the busiest node | Healthy nodes marked down |
|---|---|---|---|
| 36 | 56 MB | 23 MB | 0 |
| 1,000 (`-zone-loss-nodes 1000`; one run of 9 minutes and 12 GB) | 1,500 MB | 74 MB | 0 |

The run of 1,000 nodes failed one assertion through a mistake in the test, which asked a crashed node to seal. It was not repeated. The previous leader was marked down 7 s after the
crash, and the rest of its zone after 16 s.
