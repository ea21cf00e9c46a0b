# A writer had both followers in one zone

**Found by** a benchmark: with a zone paused, one surviving node committed nothing for over 6 s, in one run of three.

**Cause.** A follower that has failed is the last choice for 30 s, and a failed probe of a node that is still starting counts. The placement separated only the first two candidates,
so its replacement was usually in the zone of the other follower. When that zone stopped, the writer had no stream, and tried further candidates one after another, each for 1.5 s.
The benchmark's fault comes 20 s after the start. Its logs were not kept, so this is the likely cause and not a proven one.

**Fix.** The candidates alternate between the failure domains, and the writer chooses its standby outside those of the follower that it really uses.

**Test.** `TestWriterCommitsThroughTheLossOfAZoneAfterAFollowerHasRestarted` fails without the fix: a request is not synced within 8 s.

**Limit.** If all candidates of a zone have failed within 30 s, both followers are in the other one.
