# A repair wrote to a deleted file and counted as a copy

**Found by** an independent tester (`row_repair_writes_to_deleted_file`).

**Symptom.** After a running node's newest row file was deleted, `status` returned to `OK` although the node had no traces. They were
lost with the other two disks. On a disk that failed every read, each scrub appended all rows again, and `status` stayed `OK`.

**Cause.** A repair appended to the open descriptor of the failed file, and cleared the damage without reading the row back.

**Fix.** A file takes no more rows, from any writer, once a read of it has failed. A row stays damaged until it has been read back
by path, without the page cache. After a failed read-back, a group writes one row at a time, with a delay that doubles up to 10 minutes.
A missing or truncated file starts a verification of its group, so `status` also waits for the rows that nothing has read.

**Tests.** `TestRowsOfADeletedOutputFileAreRestoredToANewFile` and `TestUnreadableRepairStaysDamageAndDoesNotFillTheDisk`.

**Cost.** One more read for each repaired row, and one pass over the group's rows for a missing file. A disk that works again
can wait 10 minutes for its next repair.
