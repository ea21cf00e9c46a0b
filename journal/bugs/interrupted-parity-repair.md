# A kill during a parity repair quarantined an intact store

**Found by** an independent tester (`kill_during_parity_repair_quarantines`), in the fix of [damaged-indexes.md](damaged-indexes.md).

**Symptom.** A node that was killed just after it had repaired a table moved its store to `quarantine-1` at the next start. No data was lost.

**Cause.** The `CORRUPT` marker was removed only after all tables had been read. A start that finds the marker and nothing to repair
concludes that the parity does not cover the damage.

**Fix.** The marker's removal is durable before a repaired file replaces the damaged one. After a crash in between, the checksums detect
the damage again.

**Test.** `TestInterruptedRepairDoesNotQuarantineStore`. The original script passes.

**Cost.** One more fsync for each repaired file. A crash before the last replacement can cost one more exit for corruption.
