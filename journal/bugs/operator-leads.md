# An empty option, growth without founders, and false damage

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| With an empty `FLOWDEDUP_SERVE_DATA_DIR`, a node used its working directory. | The parser made the empty path absolute. An empty listen address likewise meant a random port. | `serve` rejects both. Ignoring empty variables was rejected, because an empty `tag-keys` has a meaning. | `TestEmptyDirectoryOrListenAddressIsRejected` | Such a node needs `--data-dir=.`. |
| `up` could not add a node after all founders were removed. | The founders were its only seeds. | A node that has not found its cluster gets all existing nodes as seeds. | `TestUpGrowsAfterAllFoundersWereRemoved` | None |
| After a restart and growth, `status` reported damaged blocks on intact disks. | A reader asked a node for an epoch that it had yet to copy, and the absent file counted as damage. | An unconfirmed copy of a sealed stream counts only after an I/O error. | `TestReadOfAnIncompleteCopyIsNotReportedAsDamage` | A bad checksum in such a copy is repaired, but shows only as a missing copy. |
