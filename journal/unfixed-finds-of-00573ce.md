# Seven open bugs of 00573ce

Each name is a script in `test/knownissues/testdata`, and the [README](../README.md#known-issues) has its symptom. There was no time for a
finished attempt at any of them, so each has a fix left to try.

| Script | Found by an independent test of | Cause | Possible fix |
|---|---|---|---|
| `lost_metadata_after_restart_is_unrecoverable` | The operator's tools | Nodes outside the metadata group have its state only in memory. | Store a periodic copy, and mark the time after it as lost. |
