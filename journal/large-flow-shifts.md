# `changes` missed the slowdown of a large flow

Found by an independent test of the clients. With `duration_thresholds`, a flow of 601 spans that became ten times slower was not in `shifted`.

**Cause.** `hashRecords` keyed a truncated shape by its fingerprint, which differs by band.

**Fix.** It hashes the shape of the representative, which costs one read for each such record. A trace of over about 200,000 spans keeps its fingerprint.
Causes still come from truncated shapes. That bug is open, and `changes_cause_of_large_flow` shows it.

**Test.** `shift_of_large_flow_missed`.
