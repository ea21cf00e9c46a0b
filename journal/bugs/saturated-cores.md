# A cluster on saturated cores stays unavailable

Found by the developers with 200 nodes on one machine ([idle-cost.md](../idle-cost.md#saturation)). It is open.

`saturated_core_keeps_cluster_down` sends 150,000 spans/s for 40 s to 64 nodes on one core. In the longest run, `status` was still
`UNAVAILABLE` 3 minutes after the load. On three cores, it stayed `OK` during the load. All runs were on a busy machine.

## Cause

The nodes of the metadata group get their fair share of the core, about 1%, and spend most of it on peer calls. Heartbeats and
Raft messages time out, streams are sealed, and recovering them keeps the core busy: about a fifth of the other nodes' time went
to serving index reads. One run had only one period of leadership, so a longer election timeout alone is unlikely to help.

Counting the peer calls showed that failure detection amplifies the load. In the worst 10 s, the nodes attempted 17,100 pings, 10,195 forwarded calls
through the three nodes of the metadata group, 5,070 stream probes and 2,785 dials, but only 302 heartbeats and 3,388 index reads.

## Failed attempts

A node whose metadata was over 3 s old paused its stream reads, and searched for detours only to the metadata group. In one run, the cluster
was still unavailable a minute after the load, with nine periods of leadership. The change was not kept.

In [a second attempt](../experiments/congestion-mode.patch), a node is *congested* while eight peers have responded late within 15 s.
Each row adds to the previous one. The machine's load average was about 100 on 32 cores.

| While congested | Runs | After the load |
|---|---|---|
| No change | 2 | `UNAVAILABLE` at the last reading, after about 80 s and 2 minutes |
| One route check per 3 s, and no probes of live holders | 1 | Mostly `DELAYED` from 30 s on, but the lag grew by a second per second |
| Silent connections are kept for 10 s, and wide retries back off | 2 | Still at times `UNAVAILABLE` after 2 minutes |
| A heartbeat timeout of 30 s, 16 s per attempt of a shard call, and the nodes count as overloaded, so stalled work does not move | 2 | A lag of 152 and 169 s after 2 minutes |
| Raft ticks take three times as long | 3 | The one longer run caught up after 207 s, but was not stable after 250 s |
| An index read at the frontier waits 5 s, so that the next one covers more epochs | 2 | `UNAVAILABLE` in no reading from 25 s on, and **current after 158 and 162 s** |

The last build recovers by itself, but misses the script's 120 s. It was not kept, so it costs nothing: it has no tests, and was not run with
failed machines. Its longer timeouts and delayed reads could break the sealing deadline in a large cluster that is only busy. It is the best start for a fix.

Not tried: a limit on the recovery work of all nodes of one machine, and relays below 128 members. In the last build, index reads were about two thirds of all calls.
