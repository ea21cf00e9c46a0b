# The operator says when a cluster is created or restored

**Problem.** A node had the same arguments at a first start, after the loss of its disk, in a restore and in a drill, so it guessed from
addresses, seeds and IDs. Each guess had a counterexample with equal inputs and the opposite right answer. Nine expected-failure tests showed
second clusters that acknowledged spans, restores that a later node undid, and two restores with one ID. The
[earlier proof](bugs/indistinguishable-restores.md) that no fix exists assumed equal inputs, which one command ends.

**Choice.** `flowdedup init` creates, `flowdedup restore` stamps a directory with a new incarnation, and `serve` only joins.
The creation delay, the stop of second clusters, the calls to removed founders, forks, the withheld record and retained logs are deleted.

## Creation

| Option | Outcome |
|---|---|
| Any node creates, after a two-phase vote of the founders | A promise must be stored and expire, or an interrupted call blocks the next. Not built. |
| The first seed creates, and the others forward to it | Chosen. One file write commits, so there is no partial state to finish. |
| Only the three founders must answer | A fourth seed with the only remaining disk could be starting. All seeds must answer, and the chart lists every pod as a seed. |
| A Helm `post-install` hook | `helm install --wait` runs it only after the pods are ready, which needs it. A plain Job is rendered at installation instead. |

A repeated `init` exits with 1, because a script that expected a new cluster must not continue on an old one. The chart passes `--if-not-exists`.

## Incarnations

The ID is a hash of the name and the cluster's ID. Hashing the previous incarnation too would allow a name to be reused, but then a
corrected name, or one damaged file, gives a node another ID than its peers. So `restore` refuses the name under which the directory has run.

A node exits if most of its first three seeds have another incarnation. With "any seed", the one node that the operator forgot would
stop the restored ones. A node that holds a lease stays, so reusing the addresses of former seeds does not stop a working cluster.

## Old disks that have run a second history

Rolled-back founders that are cut off cannot be told from a power loss, and acknowledge spans.

| Option | Outcome |
|---|---|
| Retain released logs, resend them and rejoin | The previous design. It took up to a quarter of the spare disk for 24 hours after every power loss, and lost what was older. |
| Always stop and keep the directory | An old disk must rejoin by itself, also after a second history of a few seconds. |
| Rejoin while the logs reach back to the divergence, and otherwise stop and keep the directory | Chosen. Nothing is deleted that the cluster lacks. |

The check must precede the adoption of the newer record, because the placement in it deletes the local replicas. The local metadata replica
may not be loaded by then, so the record carries `LogStart`, and is rewritten once when that passes each term.

**Costs.** Beyond `window + lookback`, the spans of a second history or of a running majority that was declared lost are marked but no
longer resent. They stay readable as records, after `flowdedup restore`. The list of a node's streams is now written twice, because a damaged
one hid the requests of earlier processes. All nodes that move at once, away from silent addresses, need `flowdedup restore`.

**Limits.** Whoever runs `init` on emptied founders that are cut off gets a second cluster. Two restores of one backup under one name are one
incarnation. Unstamped copies whose previous addresses all refuse connections count as a move, which `flowdedup up` needs for another `--base-port`.
