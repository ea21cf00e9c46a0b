# A bucket was sealed after 134 s on saturated cores

**Found by** a [recorded history](../checks/histories-of-the-new-data-path.md) with the `target` profile, 1,500 flows, 5 s buckets and a kill of all nodes. Its records were stored within 41 s.

**Cause.** With buckets that short, nearly every trace is stored: 171,000 linked traces and 28,000 records, of 190,000 traces. The same load without any fault, on two cores that it shared with its generator,
kept both cores busy. The decision lag rose to 16 s and the link backlog to 40 s, and a bucket was sealed after 43 s. The backlog ended 30 s after the load. The profile is flat, and no worker waited on idle cores.
The history had half as much CPU time or less for its nodes, and restarts. So this is the known issue "Many links", and not a stall.

**Not fixed.** Pacing follows the records, and not their groups. Following the groups would not help: their work is proportional to the flows of a bucket, which hardly fall with the rate of spans,
and torn traces would add more. Only cheaper storing removes this backlog.
