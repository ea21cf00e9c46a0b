# Space that a shorter retention did not free

A tester saw 55 to 100 MiB of about 150 remain four minutes after the retention was shortened.

**Cause.** Expiry removes the row files at once, but other deleted values stay in Pebble's blob files until a compaction. An idle
store has hardly any, and only a full one forced them.

**Fix.** A store is also compacted when its row files have shrunk by a quarter of the database's size, and at least 8 MiB.
Three local nodes got `gen --rate 40000 --once-only 0.9 --duration 60s`, and then a retention of 5 s. One run each, per node:

| | Before the change | 40 s later | Last reading |
|---|---|---|---|
| Without the fix | 572 to 581 MiB | 198 to 208 MiB | 121 to 200 MiB after 200 s |
| With it | 573 to 576 MiB | 22 to 23 MiB | 21 MiB after 80 s, nearly all of it recycled log files |

**Test.** `TestIdleStoreIsCompactedAfterItsAttachedRowsAreDeleted` in `internal/cluster/consensus`.

**Cost.** The tables are rewritten after a large deletion. Steady expiry does not shrink the row files, so it causes none.
