# Leadership transfers used up the space that an expiry had freed

Found by a developer: `TestLowerRetentionResumesStoringOnAFullFileSystem` failed in 2 of about 100 runs. The retention had been
lowered and the old bucket deleted, but the waiting bucket was never sealed.

## Cause

Shards apply an expiry up to 10 s apart, so three full nodes can resume storing and pause again. Their free space differs by a few
hundred KiB, so sometimes only one of them reported space. The controller then moved every shard's leadership to that node, which
cannot store without a majority either. Each transfer abandoned the blocks of a batch. Those stay until their bucket expires, and
it expires only once it is sealed, for which the space no longer sufficed.

## Fix

A shard keeps its leader while a majority of its replicas has paused storing, and for 20 s afterwards, unless the leader is unfit
for another reason. A single full disk still loses its leadership at once.

## Test

`TestShardsKeepTheirLeadersUntilAMajorityHasDiskSpace`. In a build that delayed one shard's expiry by 10 s, leadership moved in 4 of
24 runs of the original test before the fix, and in none of 24 after it.

## Cost

If most replicas were full and all but the leader regain space, storing resumes up to 20 s later.

## A wrong guess

The unflushed WAL, which counts four times against the free space, was not the cause. A failing run lacked 650 KiB with 3 KiB unflushed.

Restarts and failures of a leader abandon batches too. [abandoned-batches.md](abandoned-batches.md) frees those.
