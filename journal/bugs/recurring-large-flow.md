# A recurring large flow was charged as new flows

**Found by** an independent test of the core.

**How it showed.** A service sent one flow of 270,000 spans in each bucket, and was limited for its new flows with 13% of the store used.

**Cause.** Only a large trace's first part had its fingerprint, so the meter took the others for linked traces.

**Fix.** Every part has the fingerprint.

**Test.** `TestEveryPartOfALargeRepresentativeIsObservedWithItsFingerprint` failed without the fix. `TestAllPartsOfARecurringLargeTraceAreRecurring` checks the meter. The tester's script passes.

**Cost.** One table lookup for each part.
