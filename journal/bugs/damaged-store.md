# A damaged block destroyed a shard, and an unreadable one stopped it

Found by independent testers, with flipped bits and a file system that returns EIO.

| Case | How it showed | Cause |
|---|---|---|
| `bit_flips_destroy_shard` | One flipped bit on each of three nodes, in different blocks, destroyed the shard. | One bad row quarantined a node's whole store. The rebuild then read the next replica's bad row. Nothing else read old rows, so damage accumulated. |
| `unreadable_row_never_repaired` | One bad sector failed reads, snapshots and starts for good. | Only a checksum mismatch counted as corruption. |
| `bad_sector_stops_sealing` | A bad sector in a blob file, or its truncation, stopped all sealing. | The error went to a worker, which restarted on the same replica. |

## Fix

- An attached row has one value on all replicas, and its location has the checksum. An unreadable row is therefore read from any
  member or quarantined store, and appended again. It no longer fails the store. A snapshot passes a row that nobody has as a
  placeholder, so that the other rows get their copy.
- A read error of Pebble's files that lasts 20 s on a disk that accepts writes is corruption, as is a table that ends early. The
  delay keeps a brief outage of a disk from destroying its data.
- A start copies the readable groups of a corrupt database into a new one. The others keep their attached rows.
- A scrub reads the whole store. `status` is `DEGRADED` until known damage is repaired.

## Tests

`row_recovery_test.go` and `salvage_test.go` in `internal/cluster/consensus`. `TestRowsWithOneIntactCopyAreReadAndRestored` replaces
`TestDamagedRowIsNeverReturnedAndIsCopiedAgain`, which required the node to exit. A truncated row file no longer causes a
quarantine, so the simulation detects a missing fsync of such a file by the start's warning.

## Cost

The scrub reads at least 4 MiB/s, with 10 minutes between passes, and each pass empties the store's caches. A read of a bad sector
in Pebble blocks for 20 s before the node stops.

[damaged-indexes.md](damaged-indexes.md) and [pebble-panics.md](pebble-panics.md) cover the damage and the errors of Pebble's own files.
