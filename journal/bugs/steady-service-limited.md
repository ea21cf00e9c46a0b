# Growth of all other services limited a steady one in a new cluster

**Found by** an independent test of the core (`steady_large_spans_limited_in_new_cluster`).

**How it showed.** Ten services grew tenfold, and the cluster rejected the spans of an eleventh, whose large spans had not changed.

**Cause.** Baselines start at zero. For a service with large spans or another defect they were not corrected for that, so as to catch a
flood that starts with the cluster. All of its traffic therefore counted as growth.

**Fix.** They are corrected once the other services have doubled, since those then explain the shortage.

**Test.** `TestGrowthOfAllOthersLimitsNoSteadyServiceInANewCluster` failed without the fix. The script passes.

**Cost.** A flood that is as old as the cluster is not limited while the others have doubled. Every service can then be refused, and retries.
A [later fix](limits-masks-and-templates.md) narrowed that exception.
