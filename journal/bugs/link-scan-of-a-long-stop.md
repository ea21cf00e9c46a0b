# The link scan visited every empty bucket of a long stop

Two model testers found it (`long_stop_delays_sealing`, `downtime_stalls_link_scan`). With buckets of 5 s, nothing was sealed for 267 s after a stop of 64 hours, and after 30 days all spans were refused.

- Cause: each shard asked every partition for the link targets of each bucket between its link cursor and the present, at about 200 buckets a second.
- Fix: a range of `Expiry.Gaps` is one lookup. It is not skipped, because its first seconds can have spans.
- Test: `TestLongStopIsScannedInFewLookupsAndItsLinksAreFollowed`.
- Cost: none.
