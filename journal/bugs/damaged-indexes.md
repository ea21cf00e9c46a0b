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

## Write-ahead logs and truncated tables

**Found by** the developer of the first fix.

**Symptom.** After a flipped bit or a bad sector in each replica's write-ahead log, or one byte missing from each replica's tables,
a restart quarantined the stores. With truncated or deleted logs, the group continued without acknowledged keys.

**Cause.** The log had no redundancy on its node. The repair of a table took the stripe sizes from the damaged file.

**Fix.** Each log file has a mirror, and a start takes each chunk from the copy in which its checksum matches. The repair of a table
takes the file's size from the parity file, whose last checksum has the stripe's size as its seed.

| Option | Result |
|---|---|
| Correct one bit from the chunk's CRC-32 | Not built. It covers no bad sector, and one torn chunk of 32 KiB in 16,384 would be "corrected" to wrong data. |
| Sync the mirror with each commit | Not built. It doubles the fsyncs of the commit path. |
| Sync the mirror every 5 s | Chosen. A killed process leaves a complete mirror, and a power loss one without the last 5 s. |

**Tests.** `TestDamagedWriteAheadLogOfEveryReplicaIsRepaired` and `TestTruncatedTablesOfEveryReplicaAreRepaired` failed before the fix.
`wal_mirror_test.go` covers damage to both copies. It showed that a database's first log has a shorter chunk header, which the first
version of the repair did not read.

**Cost.** The log's bytes are written twice, with one more `write` in each commit. The mirrors count against the disk budget, and are at
most as large as the logs: about 128 MiB, or 1/16 of a small budget. The effect on throughput was not measured.

[merged-quarantines.md](merged-quarantines.md) covers damage beyond the parity.
