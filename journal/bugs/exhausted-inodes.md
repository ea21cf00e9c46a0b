# Nodes used up their inodes

**Found by** a model tester (`exhausted_inodes_deadlock_cluster`).

**Symptom.** On file systems of 10 GiB and 400 inodes, the nodes acknowledged spans until no inode was free. The metadata could then commit nothing, so no log was released, also after a restart.

**Cause.** The disk's reserve counted only bytes, while a node creates 9 to 16 files a second at any load.

**Fix.** Inodes have a reserve with the same four levels: requests, copies of streams, storing and replication. The refusal and `status` name the inodes.

**Tests.** `TestRequestsAndThenStoringStopBeforeTheLastInode` and `TestSampleHasTheInodesOfTheDataDirectory`. In the script, the last trace is stored and the cluster accepts spans once the lookback has passed.

**Cost.** A file system with fewer than 240 free inodes gets no requests. The inodes of owed records are not estimated; they get two thirds of the reserve.
