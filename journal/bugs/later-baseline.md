# A later baseline hid a change of identity

Found by an independent test of the clients. `changes` listed a renamed flow as new and vanished with `identity_changed: false`.

**Cause.** `compareRanges` assumed that the baseline precedes the range.

**Fix.** The test of the rules covers either order.

**Test.** `changes_later_baseline_hides_identity_change`.

**Cost.** None.
