# `changes` missed the slowdown of a large flow

Found by an independent test of the clients. With `duration_thresholds`, a flow of 601 spans that became ten times slower was not in `shifted`.

**Cause.** `hashRecords` keyed a truncated shape by its fingerprint, which differs by band.

**Fix.** It hashes the shape of the representative, which costs one read for each such record.
That first fix still missed a flow with a representative of over about 200,000 spans, which is read in parts. The request now computes that trace's
fingerprint without a band, derives those of all bands, and scans again with one key for them. It costs a second read and 128 bytes a span, and a node
that lacks that memory answers 503. [Causes](large-flow-causes.md) had the same mistake.

**Tests.** `shift_of_large_flow_missed`, `TestFlowThatExceedsOneShapeKeepsItsShiftAndGivesNoWrongCause`.
