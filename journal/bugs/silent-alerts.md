# Alerts that did not fire

Found by an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `FlowdedupLateErrors` missed an error during a failover (`late_error_alert_misses_failover`). `FlowdedupGroupsTruncated` had the same form. | A new leader starts a new series, and `increase` was applied to each series. | The rules compare a shard's highest and lowest value over all instances. |
| `FlowdedupDataLost` needed a sample from exactly an hour before (`data_lost_alert_needs_history`), and missed a loss that extends a range. | It compared the number of ranges with an offset. | It fires without an old sample, and also compares the total length of the ranges. |
| `FlowdedupNoMetrics` ignored a dead cluster beside a live one (`no_metrics_alert_ignores_job`). | `absent` is not evaluated by job. | It fires for each job that had a node in the last day. |

Five new cases of `deploy/prometheus/alerts_test.yaml` failed with the old rules. The first script evaluates the old expression itself
instead of the shipped rule, so it cannot pass. Its case in that file has the series that the script observed, and replaces it.

Two leads from reading were fixed too: `cluster_decision_lag_seconds` stood still without a quorum, and a closed log pipe
ended a node with SIGPIPE, which systemd takes for a clean exit. `TestDecisionLagGrowsWithoutAQuorum` and
`TestNodeOutlivesTheReaderOfItsLog` fail without those fixes. None of these changes costs speed or availability.
