# A cluster on saturated cores stays unavailable

Found by the developers with 200 nodes on one machine ([idle-cost.md](idle-cost.md#saturation)). It is open.

`saturated_core_keeps_cluster_down` sends 150,000 spans/s for 40 s to 64 nodes on one core. In the longest run, `status` was still
`UNAVAILABLE` 3 minutes after the load. On three cores, it stayed `OK` during the load. All runs were on a busy machine.

## Cause

The nodes of the metadata group get their fair share of the core, about 1%, and spend most of it on peer calls. Heartbeats and
Raft messages time out, streams are sealed, and recovering them keeps the core busy: about a fifth of the other nodes' time went
to serving index reads. One run had only one period of leadership, so a longer election timeout alone is unlikely to help.

## Failed attempt

A node whose metadata was over 3 s old paused its stream reads, and searched for detours only to the metadata group. In one run, the cluster
was still unavailable a minute after the load, with nine periods of leadership. The change was not kept.

Not tried: a limit on the recovery work of all nodes of one machine.
