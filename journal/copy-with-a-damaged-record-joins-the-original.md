# A drill's copy with a damaged record joined the original cluster

**Found by** a developer who repeated the unit tests: `TestCopyWithADamagedRecordJoinsItsDrill` failed 1 of 16 runs.

**How it showed.** The drill did not form. If the copy started before its seeds while its original was down, it replaced that member of the original cluster.

**Cause.** Discovery also called the members in the local replica's state, which are the original's. No seed had revealed a record yet, so the copy adopted theirs.

**Fix.** A node without a record does not call those addresses.

**Test.** `TestCopyWithADamagedRecordThatStartsFirstWaitsForItsDrill` fails without the fix.

**Cost.** Like an emptied node, a node with a damaged record and no running seed waits until a member calls it.
