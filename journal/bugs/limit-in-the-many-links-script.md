# The script `many_links_stop_sealing` reaches a correct service limit

**Found by** a rerun of the earlier scripts. This one exited with status 2, because its service was limited for store space.

## Cause

Since its bug was fixed, the script sends all five of its traces instead of one. Each has 320,000 unresolved links, for which the
leader writes 45.6 MB. The store has 1 GiB, so a service may be 107 MB ahead of the pace, and the third trace exceeds that.
`flowdedup_store_bytes` was 183 MB after five. The limit is correct, and nothing was changed, so there is no cost.

It is no regression either. With four runs at a time, the service was limited in 2 of 4 at 5d7765d, 4 of 4 before d3c5fd1, 2 of 4 at
d3c5fd1 and 2 of 4 at bd27b86.

A run passes if the limit starts after the fifth request. The meter multiplies a trace's size by the recent ratio of written to
scanned bytes, and the rows of a large trace are written after its scan. Four such traces, 182 MB, were charged only 98 to 139 MB.
So the limit starts up to two of these traces late.

## Test

With `flowdedup services unlimit settlement` as its first step, the script sends five traces and passes.
In a later run of that kind, `flowdedup_store_bytes` was 357 MB at the sealing, a third of the store after about a minute of load.

`replaced_claim_keeps_unresolved_links` involves no limit. It exits with status 2 if its fault misses the moment at which a record is being written,
and it passed in 5 of 5 later runs.
