# A delayed request shortened the retention, and a recovery forgot drains

**Delayed request.** Without `Flowdedup-Base-Version`, the node renewed the base version while the client's connection was open, which a proxy
hides. Such a request may now only keep or lengthen the retention, and otherwise gets 428. The node uses the version that it has compared as the
base, so no change can come in between. Other settings delete nothing, and the last request to arrive wins.
Test: `TestDelayedRequestWithoutABaseVersionDoesNotShortenTheRetention`.

**Recovery.** A recovery from a node's periodic copy of the metadata took the limits from the newer cluster record, but that had no drains and
no service limits. It has both now, as one optional value, so that the record of an earlier release is not taken for "none".
Tests: `TestStaleCopyKeepsALaterDrain`, `TestStaleCopyKeepsALaterServiceLimit` and `TestStaleCopyKeepsTheEndOfADrainAndOfAServiceLimit`.
