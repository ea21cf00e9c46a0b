# Obsolete mirrors blocked a start after a rollback

**Found by** a tester of the write-ahead log's repair: `stale_mirrors_block_start`.

**Symptom.** After an upgrade, a rollback and a second upgrade, a node warned of damage. With 5 MiB free, it did not start.

**Cause.** The earlier release deletes flushed logs and leaves their mirrors. `repairWAL` restored a log from every mirror.

**Fix.** If a log is missing and the MANIFEST records it as flushed, the start deletes its mirror. If the MANIFEST is unreadable, the log is restored.

**Test.** `TestMissingLogIsRestoredOnlyIfUnflushed`.

**Cost.** One read of the MANIFEST for each such mirror, and a dependency on the first two fields of its records.
