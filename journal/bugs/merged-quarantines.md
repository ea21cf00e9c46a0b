# Different damage beyond the parity of each replica lost a group

**Found by** the developer of [damaged-indexes.md](damaged-indexes.md), which left it open.

**Symptom.** All three replicas were quarantined, and the group never had a leader again, although every key had an intact copy.
A developer found a second case on real nodes: if the third replica was intact but behind, the group was restored from it and
lost the entries that the two damaged replicas had committed.

**Cause.** Nothing read the state or the log of a quarantined replica.

## Fix

A salvage records each dropped replica: its directory, record, applied position and last entry. The record is deleted with the node's
next log of the group, so an outdated quarantine is never used. The most advanced voter then rebuilds its replica.

| Risk | Rule |
|---|---|
| A committed entry is missing | Every member answers, and the quarantined voters are a quorum of each possible membership. |
| The result mixes applied indexes | An older source first applies the missing entries in memory, with a second state machine. It contributes nothing if that reads a damaged key. |
| A key is omitted, or a deleted one returns | The merge continues after each key with the source that reads furthest from there, and fails if none advances. It never needs the bounds of a damaged block. |
| The replicas differ | Where several sources read a range, its keys must be equal, and in a shard also the sizes and byte sums of its values. |
| An intact replica that is behind wins the race | A damaged voter is not validated until a merge has succeeded or failed, or another log is as advanced as its own. It adopts the quarantined terms. |
| A crash or a snapshot interrupts | The result is written to the next generation, and one synced batch makes it current. |

**Failed attempts.** The first replay stored row locations under the wrong prefix. A test got wrong values, and on real nodes the
comparison of keys refused the merge. The comparison of values was added after that. Exact equality cannot be required, because CBOR
maps are unsorted. Scans of the records and the log failed on damaged blocks that held only outdated versions, so the salvage now looks
those keys up one by one.

**Tests.** `merge_test.go`. `TestGroupSurvivesDifferentDamageBeyondTheParityOfEachReplica` and
`TestMergePrecedesARestorationFromAReplicaThatIsBehind` failed before the fix. Three tests require that an unsafe merge is refused.
On three real nodes that were killed up to 6.5 s apart under load, with three damaged blocks of a blob file each and no parity, the shard
returned with identical records and `gen --verify` found no violation. Without the fix it stayed down. A shard also returned after one damaged
block of a table on each node, and the metadata in two runs. With three of a table's seven blocks damaged on each node, every run stayed down.

**Cost.** None without a quarantine. A damaged replica that is ahead of all others rejoins a second later, or after the merge.
A merge reads the group from every source, which reopens its quarantine for each 4 MiB. The entries to replay are held in memory outside
the budget. Earlier releases ignore the new key, and take no part.

**Still open.** A recent table spans all keys. Without it, or without its block of batch counters, a replica cannot show which of its
values are current, and is no source. A small store has so few blocks that three damaged ones on each node often hide the same keys.
`TestGroupSurvivesADifferentMissingTableOnEachReplica` shows the first case. If a merge fails and the third replica is intact, that one
is [now a source too](successive-quarantines.md#the-same-damage-on-two-replicas-lost-committed-entries).

**A failed attempt at missing tables.** The check of the batch counters was removed from the salvage and the scan, to see what the other tables yield.
The salvage still failed on all three nodes, with the missing table's error, so no replica became a source. A fix would have to read each table
with its tombstones outside Pebble, and map its sequence numbers to applied indexes, which compactions erase. A second copy of each recent table
would also cover it, for twice the writes of a flush. Neither was built.
