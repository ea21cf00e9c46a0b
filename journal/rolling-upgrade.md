# Changing formats during a rolling upgrade

## Problem

Two builds with the same peer protocol crashed or stalled each other: the new one wrote registry commands that the old
one refused. A version on each format detects that, and does nothing to prevent it.

## Options

| Option | Outcome |
|---|---|
| Raise the peer protocol, and restart all nodes at once | An outage at every release that changes a format. |
| Negotiate on each connection | Not enough. A Raft entry or a log block is read later by nodes that the writer never spoke to. |
| Store each member's version in its `Member` | Not built. A leader of the first release decodes and encodes the registration, which drops the field, and an old replica drops it again in its checkpoint. |
| An operator's command that finalizes the upgrade | It keeps a rollback possible for longer. But a forgotten command leaves the new features off, so the default would be wrong. |
| Announce in every heartbeat, and let the leader raise one cluster-wide version | Chosen. |

The leader keeps the announcements in memory, for each process. A new leader has them all after one round of heartbeats,
and a restart with the old binary erases one. The raise and the registrations pass through the same serial proposals, so
an old process is either registered before the raise, which prevents it, or refused afterwards.

## Excluding the old binary

The first release has no check of a format version. It does refuse a metadata value whose first byte is not 1, so that
byte is now the format version. An old binary with an empty disk exits at its first heartbeat.

That also settles when `node.json` rises. A node can receive new formats before it learns of the raise, which suggested two
phases: raise every directory, then the cluster. They are unnecessary. An old binary that the directory still admits cannot
join, and opens neither streams nor shards before it has joined.

## Result

`TestRollingUpgradeFromPreviousRelease` builds the first release from the Git history and takes a cluster through both mixed
states, a takeover by old nodes and a rollback, under verified load. In its first minutes it found a panic that the unit
tests and the simulation had missed, because both start at the latest version: the conversion of old runs reused a writer
whose template table pointed past the truncated output.

## Options that differ from a setting

A restart with `--retention 90d` kept 7 days without a word.

| Option | Fault |
|---|---|
| Exit, as for a fixed setting | After any `config set`, a crash of a node becomes a lasting outage. |
| The option always wins | Nodes with different files overwrite each other at every restart, and a restart undoes `config set`. |
| Only warn | The data is still deleted on day 7. |
| Apply an option when it differs from that of the node's previous process | Chosen. |

The previous options are in the `Member`, not on the node's disk, so an old or empty disk is not taken for a change. No
option shortens the retention: a `helm rollback` would delete 83 days.
