# Pebble panicked after a disk error

**Found by** the simulation, which accepted the panic as one failed machine.

**Symptom.** Failing each of the 259 disk operations of an open, flush, compaction and reopen, once or from then on, gave two panics
in Pebble's own goroutines.

**Cause.** Pebble 2.1.7 aborts a blob file whose last write or sync has failed, although it has already closed it. It also panics on
purpose if the directory's sync fails after it has moved a marker.

**Fix.** `diskGuard` fails the store and withholds those errors from Pebble. From then on it fails each write of the MANIFEST and
each removal, so nothing refers to the bad file, and nothing that it replaces is deleted. The node exits with the error. An earlier
write of a blob file still fails as before, so that a compaction that lacks space is repeated.

**Tests.** `TestWriteErrorCausesNoPanicAndNoLoss` panics without the fix. `TestBlobFileThatLacksSpaceIsWrittenAgain` failed with its first version.

**Limits.** Pebble retries the flush of an open for as long as the disk fails. A compaction whose last 4 KiB lack space ends the node.
The double unlock that [simulation.md](../simulation.md) mentions did not show, so the simulation still accepts a panic after a disk error.

## Fatal errors lost their cause

Two of 500 simulation seeds failed, because a node exited after an injected disk error with an error that did not match `EIO`. Pebble's fatal
messages format their cause with `%v`. They now match `EIO` and `ENOSPC` (`TestFatalErrorWrapsOnlyDiskErrors`). The text is unchanged, and there is no cost.
