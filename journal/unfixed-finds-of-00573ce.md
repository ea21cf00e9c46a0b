# Seven open bugs of 00573ce

Each name is a script in `test/knownissues/testdata`, and the [README](../README.md#known-issues) has its symptom. There was no time for a
finished attempt at any of them, so each has a fix left to try.

| Script | Found by an independent test of | Cause | Possible fix |
|---|---|---|---|
| `lost_metadata_after_restart_is_unrecoverable` | The operator's tools | Nodes outside the metadata group have its state only in memory. | Store a periodic copy, and mark the time after it as lost. |
| `export_false_expiry_degrades_status` | The clients | `countSettled` delays an addition by 2 s, or until the cluster's cursor passes it. Expiry does not wait. | List an addition at once if its bucket is about to expire. |

The last script shows only the wrong count. In two histories with a retention of 50 to 90 s, 20 and 54 readable group members never reached a healthy
backend. That probably has the same cause, but no smaller script repeated it.
