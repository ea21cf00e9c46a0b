# Restored copies, damaged stores and rollouts

## A restore drill stopped the live cluster

Copies of the data directories, started on other ports with seeds that named only each other, read the live addresses from
their records and registered there. Every live process was superseded and exited. The copies' Raft replicas also spoke
with the live replicas' IDs, so refusing the registration would not have been enough.

| Option | Outcome |
|---|---|
| A `restore` command that rewrites the directories | Safe only for an operator who knows of it. Starting a plain copy would still stop the cluster. |
| A copy exits if its original answers | No drill is possible, and nothing protects a live cluster that is restarting at that moment. It remains as the guard for a single copy. |
| A moved node never dials its recorded addresses | An empty node that joins the copies learns those addresses from the metadata. |
| Fork whenever the address changes | Breaks clusters whose addresses change at every restart while their seeds are stable names. |
| Fork if the address and all seeds are new, with an ID derived from the seeds | Chosen. |

The derived ID needs no agreement between the copies. It replaces the cluster ID in peer frames, which the first release
already checks, so a live cluster of that release is protected too. A wrong fork heals: a node without a leader takes its
seeds' ID.

## Damaged Raft stores

The store was quarantined for a list of known errors, and Pebble has many more: a table of the wrong size is a plain error,
and a deleted blob file is a panic at its first read. A deleted MANIFEST marker was worse than a crash loop, because the store
counted as absent and a new one would have been created over its files. The test now deletes, empties, truncates and extends
every file.

The rule is inverted. A failure of the read-only open is damage unless a system call or the version caused it. The writable
open keeps the list, because Pebble reports a full disk there as a panic without the error's type. A second test fails each
read in turn with `EMFILE` and requires that nothing is quarantined.

## Readiness on Kubernetes

One probe decides both whether a pod gets traffic and whether the next pod may stop.

| Probe | Fault |
|---|---|
| `/readyz` | Passes before the copies are restored, and fails everywhere when the cluster refuses. |
| The cluster's health | Stopping one pod makes the others unready, so the Service has no endpoint. |
| The cluster's health, once after the start | While another node is down or full, a restarted pod never gets traffic, and the rollout that would help stops. |
| The node's own copies, once after the start | Chosen, as `/rolloutz`. |

`TestRolloutWaitsForCopies` empties each node in turn as soon as the previous one passes, under verified load. No real
Kubernetes has run the chart's pods.

## Detecting a failed leader among 128 nodes

About 1 run in 60 of the test needed 10 s. The new leader pinged no member while more than a tenth were still searching for
it, so its failed predecessor got the 2 s that are meant for that search. It now pings silent voters from the start. In 36
runs each, in virtual time, detection took 6.8 s on average before and 6.2 s after, and 8 s in 9 runs before and 1 after.
