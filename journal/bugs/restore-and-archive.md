# A restore trusted other incarnations' uploads, and unsynced files

**Found by** model testers, on three real nodes.

**Uploads.** After a restore of an older backup and then of a newer one, 40 of 196 traces got 404, and no period was missed. All incarnations shared their objects' names,
and an upload was skipped if its object existed. The first restore had written empty indexes.

Always overwriting is worse: the first restore would replace objects that the newer backup counts as complete. So each restored incarnation draws a writer ID for its names.
It is random, because two restores can have one name. A period in which the incarnation had no stream keeps the objects of the backup's incarnation, so traces from after the backup stay readable, as before.
All names begin with the period, so one deletion covers all writers.

This needs format version 7. A backup of version 6 uses the shared names until all of its members run the new build. The rest of the backup's last period, and what an abandoned
restore has uploaded, are not readable.

**Files.** A power loss within 30 s of a restore emptied 200 of each node's 225 files, because `tar` syncs nothing. `flowdedup restore` now syncs the whole directory, and so does the first
start at a new address. Syncing at every start was rejected, because a node has thousands of files. A directory that is copied without either step still needs `sync`.

**Tests.** `TestRestoredClusterTakesNoOtherUploadsForItsOwn`, `TestRestoredDirectorySurvivesAPowerLoss`.
