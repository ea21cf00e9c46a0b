# Bad sectors that were never recognized

**Found by** a model tester, with a file system that fails or delays single sectors, and with ext4 on a loop device.

| Case | How it showed | Cause |
|---|---|---|
| `medium_error_is_not_damage` | A log was never repaired. After a power loss its stream was never sealed, and the cluster refused all spans. | Logs are read with `O_DIRECT`, for which Linux returns the drive's status, `ENODATA`. Only `EIO` and `EBADMSG` counted. |
| `slow_read_error_is_never_damage` | A starting node repeated one read for ever, and the restarted cluster waited for it. | A series of errors ended after 15 s without one, which included the time that the read took to fail. |
| `bad_sector_in_small_file_blocks_start` | A node exited at every start. | For `node.json`, `cluster` and `location`, only a decoding error was damage. |

## Fix

- `host.IsMediaError` has the block layer's statuses for a bad medium, and the file systems' for corruption. Those of a broken path to the disk, such as `ENOLINK`, stay out.
- `host.ReadErrorTracker` measures the gap up to the start of a read, and counts a slow failure once for each second. One read never suffices, however long it took:
  an unreachable disk fails its waiting reads in the same way.
- The small files, and the opening of Pebble's files, use the same tracker.
- That was not enough for five sectors of 16 s in one table: the scrub's read of a whole stripe took 80 s, during which the process could not exit, and the repair read it and then each sector, twice.
  Both now read 32 KiB at a time. The repair makes one pass, with overlapping reads.

## Tests

`TestReadErrorIsDamageExactlyIfItLasts` draws 300 errors and durations of up to 4 minutes. `TestUnreadableIdentityIsReplaced` and `TestUnreadableFileIsDamaged` cover the small files.

On three processes under load, one sector of one node was made faulty: failing after 16 s in 16 kinds of file after a power loss of all and in 8 without, failing at once in 12, and slow for 16 s in 9 and 6.
Every run returned to `OK` by itself, with every acknowledged trace and no mark. In 10 of the 36 runs with errors, nothing read the sector before the check. The slowest start took 146 s, for a slow sector of the write-ahead log.

## Cost

A node with a bad sector in a small file starts 20 s later, or after three failed reads if those are slow. The hot path has one more clock reading for each opened log.

## Limits

A spool has one copy, so a request with a bad sector stays in it until `spool drop`. An unreadable `orphans/exclusion.json` stops the resending of those logs, which stay on the disk.
A directory that cannot be listed needs an empty disk.

## A regression: an outage of all reads

An independent tester started nodes while every read failed and writes succeeded. After 20 s each replaced its intact `node.json`, which marked buckets, and after a minute the metadata had lost every replica.
A small file now counts as damaged only if another file of its directory can be read. Otherwise the node exits, as b00fde79 did. `TestIdentitySurvivesAnOutageOfAllReads` shows it.
A node that is already running was not tested with that fault.
