# The page described the wrong window of a linked trace

Found by an independent test of the clients. "Linked traces" showed a window that is not in the group.

**Cause.** The page read each of `trace_ids` without `window_start`, which gives the ID's earliest stored window.

**Fix.** `GET /traces/{trace_id}` accepts a record's `bucket` and `fingerprint`, and the page sends them. Each row costs a read of the member list up to that ID.

**Test.** `page_member_wrong_window`.
