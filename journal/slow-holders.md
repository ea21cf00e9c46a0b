# Slow holders

## Problem

In the first [run at the target](target-run.md), a shard stored 200 to 400 representatives a second while a third of its node's CPU time was idle.
The hosts withheld about half of the CPU time of five of the 48 machines. A batch needs fragments from every holder and ends with the slowest, so all
nodes extracted only what those five allowed: 100 to 450 requests a second, against 1,600 at their peak. Readers left a holder only when it failed.

That peak was a limit too. A four-core node ran two extractions at a time, each with a direct read of the disk and about 0.3 ms of CPU time.

## Options

| Option | Verdict |
|---|---|
| Cancel the calls that outlast the median, and repeat them on the other copy | Discards up to 5 s of work, and alternates forever between the copies of a stream that really has more. |
| Both copies take chunks from one queue | No work is repeated, but shards no longer ask the same holder for the same request, so each is read twice. |
| A holder that runs out of time is replaced by the other copy | No comparison is needed, but under heavy load half of the calls still go to the slow one. |
| **Compare the holders of one read** | Chosen. A call returns what it has after 1 s, so no work is lost, and healthy holders keep their shared reads. |

Only reads of fragments use it. Summaries are in the writer's memory, and would have to be derived from the other copy's log.

A node now runs eight extractions at a time, and the priority gate alone limits their CPU time.

A first version gave the reading of directories and of logs one deadline together. With two slow copies, each call would then have returned one fragment.
