# Each input is healthy for 29 minutes and faulty afterwards. Run: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_members_down', values: 0+0x29 1+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupNodeDown, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupNodeDown", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_degraded_streams', values: 0+0x29 4+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupUnderReplicated, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupUnderReplicated", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_metadata_has_leader', values: 1+0x29 0+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupNoQuorum, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupNoQuorum", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_ready', values: 1+0x29}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupNoMetrics, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupNoMetrics", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_decision_lag_seconds', values: 10+0x29 60+0x30}
      - {series: 'flowdedup_metadata_has_leader', values: 1+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupDeadlineAtRisk, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupDeadlineAtRisk", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_ingest_requests_total{outcome="refused"}', values: 0+0x29 10+10x30}
      - {series: 'flowdedup_ingest_requests_total{outcome="accepted"}', values: 0+100x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupRefusingSpans, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupRefusingSpans", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_ready{instance="a"}', values: 1+0x9 0+0x22 1+0x27}
      - {series: 'flowdedup_ready{instance="b"}', values: 1+0x29 0+0x1 1+0x28}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupRefusingSpans, exp_alerts: []}
    promql_expr_test:
      - eval_time: 34m
        expr: count(ALERTS{alertname="FlowdedupRefusingSpans", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_ready', values: 1+0x29 0+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupNodeNotReady, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupNodeNotReady", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_lost_ranges', values: 0+0x29 1+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupDataLost, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupDataLost", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_disk_used_bytes', values: 60+0x29 75+0x30}
      - {series: 'flowdedup_disk_budget_bytes', values: 100+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupDiskFilling, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupDiskFilling", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series: # Other files have half of a file system of 1 TB.
      - {series: 'flowdedup_store_bytes', values: 190e9+0x29 210e9+0x30}
      - {series: 'flowdedup_disk_used_bytes', values: 190e9+0x29 210e9+0x30}
      - {series: 'flowdedup_disk_available_bytes', values: 310e9+0x29 290e9+0x30}
      - {series: 'flowdedup_disk_budget_bytes', values: 900e9+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupDiskFilling, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupDiskFilling", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_assembly_memory_bytes', values: 30+0x29 45+0x30}
      - {series: 'flowdedup_assembly_memory_limit_bytes', values: 50+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupMemoryFilling, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupMemoryFilling", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_registry_late_spans_total', values: 0+0x29 2+2x30}
      - {series: 'flowdedup_ingest_spans_accepted_total', values: 0+100x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupLateSpans, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupLateSpans", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_registry_late_errors_total', values: 0+0x49 1+0x10}
    alert_rule_test:
      - {eval_time: 49m, alertname: FlowdedupLateErrors, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupLateErrors", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_registry_groups_truncated_total', values: 0+0x29 1+1x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupGroupsTruncated, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupGroupsTruncated", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  # The restart of one node resets its counter, which is no subset.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_materialize_subset_flows_total{instance="a"}', values: 5+0x9 0+0x70}
      - {series: 'flowdedup_materialize_subset_flows_total{instance="b"}', values: 0+0x29 1+0x50}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupSubsetFlows, exp_alerts: []}
      - {eval_time: 62m, alertname: FlowdedupSubsetFlows, exp_alerts: []}
    promql_expr_test:
      - eval_time: 31m
        expr: count(ALERTS{alertname="FlowdedupSubsetFlows", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_export_lag_seconds', values: 5+0x29 700+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupExportLagging, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupExportLagging", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_export_rejected_traces_total', values: 0+0x39 1+0x20}
      - {series: 'flowdedup_export_rejected_spans_total', values: 0+0x60}
      - {series: 'flowdedup_export_expired_memberships_total', values: 0+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupExportSkipping, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupExportSkipping", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_archive_missed_seconds', values: 120+0x19 60+0x19 120+0x20}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupArchiveMissingSpans, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupArchiveMissingSpans", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_clock_skew_seconds', values: 0+0x29 -9+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupClockSkew, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupClockSkew", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_certificate_expiry_timestamp_seconds', values: 1817100+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupCertificateExpiring, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupCertificateExpiring", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_client_certificate_expiry_timestamp_seconds{common_name="agent"}', values: 1817100+0x60}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupClientCertificateExpiring, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupClientCertificateExpiring", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_credentials_reload_failing', values: 0+0x29 1+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupCredentialsInvalid, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count(ALERTS{alertname="FlowdedupCredentialsInvalid", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_service_limited{service="cart", mode="automatic"}', values: _x50 1+0x10}
      - {series: 'flowdedup_service_limited{service="batch", mode="fixed"}', values: 1+0x60}
    alert_rule_test:
      - {eval_time: 49m, alertname: FlowdedupServiceLimited, exp_alerts: []}
    promql_expr_test:
      - eval_time: 60m
        expr: count by (service) (ALERTS{alertname="FlowdedupServiceLimited", alertstate="firing"})
        exp_samples: [{labels: '{service="cart"}', value: 1}]
      - eval_time: 60m
        expr: count by (service) (ALERTS{alertname="FlowdedupServiceAtFixedLimit", alertstate="firing"})
        exp_samples: [{labels: '{service="batch"}', value: 1}]
  # One of two clusters is down.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_ready{job="a"}', values: 1+0x19 stale}
      - {series: 'flowdedup_ready{job="b"}', values: 1+0x60}
    promql_expr_test:
      - eval_time: 40m
        expr: count(ALERTS{alertname="FlowdedupNoMetrics", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  # There is no sample from an hour before the loss.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_lost_ranges', values: _x30 1+0x30}
    promql_expr_test:
      - eval_time: 40m
        expr: count(ALERTS{alertname="FlowdedupDataLost", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  # A second loss extends the range of the first.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_cluster_lost_ranges', values: 1+0x100}
      - {series: 'flowdedup_cluster_lost_seconds', values: 5+0x80 9+0x20}
    promql_expr_test:
      - eval_time: 90m
        expr: count(ALERTS{alertname="FlowdedupDataLost", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  # The counter grows while the shard's leader changes.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_registry_late_errors_total{shard="0",instance="a"}', values: 0+0x29 stale}
      - {series: 'flowdedup_registry_late_errors_total{shard="0",instance="b"}', values: _x30 1+0x30}
    promql_expr_test:
      - eval_time: 40m
        expr: count(ALERTS{alertname="FlowdedupLateErrors", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  # The counter grows while the shard's leader changes.
  - interval: 1m
    input_series:
      - {series: 'flowdedup_registry_groups_truncated_total{shard="0",instance="a"}', values: 0+0x29 stale}
      - {series: 'flowdedup_registry_groups_truncated_total{shard="0",instance="b"}', values: _x30 1+0x30}
    promql_expr_test:
      - eval_time: 40m
        expr: count(ALERTS{alertname="FlowdedupGroupsTruncated", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
  - interval: 1m
    input_series:
      - {series: 'flowdedup_raft_lost_blocks', values: 0+0x29 1+0x30}
    alert_rule_test:
      - {eval_time: 29m, alertname: FlowdedupStoredTracesLost, exp_alerts: []}
    promql_expr_test:
      - eval_time: 31m
        expr: count(ALERTS{alertname="FlowdedupStoredTracesLost", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
