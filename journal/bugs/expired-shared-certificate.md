# An expired shared certificate left torn traces unmarked

**Found by** an independent test of the operator's tools.

**How it showed.** Open connections kept working while new ones failed. A torn trace was announced as a new flow, and `status` said that all promises held.

**Cause.** An invalid certificate caused a mark only through an eviction, and nobody is evicted without a healthy majority.

**Fix.** The leader counts the time in which such a member stays live as a refusal, and `status` is `DELAYED`.

**Test.** `TestInvalidCertificateOfALiveMemberCountsAsARefusal` failed without the fix. The tester's script passes.

**Cost.** No flow is announced until about 156 s after the renewal, which covers the backoff of gRPC clients.
