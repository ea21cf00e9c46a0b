# Retained logs caused refusals and an alert

**Found by** a tester of the [retention of released logs](second-history.md): `retained_logs_fill_store` and `retained_logs_raise_disk_alert`.

**Symptom.** After a restart of all nodes, a cluster with a store at 48% of its space refused all spans. With 2.4 GiB free, the condition
of `FlowdedupDiskFilling` stayed true.

**Cause.** Retained logs lowered the file system's free space, and with it the store's limit. Their deletion considered only the reserve for requests.

**Fix.** The limit and the gauge count a node's retained logs as free. Other nodes on the same file system cannot, so `getRetentionSpace`
also leaves the alert's threshold free, and 1.5 times the used space unless the budget ends sooner.

**Tests.** `TestRetainedLogsHaveNoSpaceNearALimitOrAlert`, which failed before, and `TestRetainedLogsDoNotLowerTheDiskLimit`.

**Cost.** A node with little free space retains fewer logs or none, so it can resend less after a second history. Each node judges by its own
usage, so on a shared file system, a nearly empty node can still lower the limit of a much fuller one.
