# No peer could be dialed while the first name server was down

**Found by** an independent test of the operator's tools.

**How it showed.** A restarted node reached no member for 60 s, although the second name server answered.

**Cause.** A dial's 3 s include the lookup, and the resolver waits 5 s for each server.

**Fix.** After a timeout, the name is resolved in the background. Dials use that result, and refresh it, until a lookup is fast again or fails.

**Test.** The tester's script failed without the fix and passes with it. `TestDialSucceedsWhileEachLookupOutlastsIt` tests the new code, so it could not run before.

**Cost.** While lookups are slow, one dial can use an outdated address.
