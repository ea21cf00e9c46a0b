# One damaged block of indexes on each replica lost a group

**Found by** a developer, while fixing [damaged-store.md](damaged-store.md).

**Symptom.** With one flipped bit in a different block of Pebble's files on each node, all three replicas dropped their state, and the
shard was lost.

**Cause.** Replicas lay out their files differently, so no other node has a damaged block, and a state was restored only as a whole.

## Options

| Option | Result |
|---|---|
| Merge the readable key ranges of the quarantined states | Not built. The replicas stop at different applied indexes, and a mixture of those is a state that never existed. Advancing the older one reads its damaged keys, always so for the metadata. A block of a level 0 table also hides a wide range of keys, so different blocks often hide the same keys. |
| XOR parity for each file | Not built. At the same size, two damaged sectors of one MiB defeat it one time in 16. |
| A Reed-Solomon code for each file | Chosen. It needs no other node, and also works if all replicas lose the same keys. |

**Fix.** Each table and blob file gets a parity file while it is written, which restores any 8 sectors of each 992 KiB. The MANIFEST
gets a mirror. A start after corruption repairs the files, and quarantines the store only if that fails. The scrub writes the parity files
that are damaged or missing, as they are after an upgrade. Earlier releases ignore both kinds of file.

**Tests.** `TestGroupSurvivesADifferentDamagedKeyOnEachReplica`, `TestDamagedFilesOfEveryReplicaAreRepaired` and
`TestScrubReplacesMissingAndDamagedParityFiles`. The tests in `salvage_test.go` now delete the parity file, so that they still reach the salvage.

**Cost.** 3.4% more bytes for Pebble's files, up to 32 KiB more for each file, and one more fsync for each file and each MANIFEST edit,
all outside the commit path. `BenchmarkWriter` encodes 1.9 GB/s on one core. The module `klauspost/reedsolomon` is a new dependency.

**Still open.** A group is lost if all three replicas have damage that the parity does not cover: more sectors, a missing or truncated file,
or a damaged write-ahead log at a restart. `TestGroupSurvivesDifferentDamageBeyondTheParityOfEachReplica` shows it.
