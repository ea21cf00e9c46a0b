# The rules assume one Prometheus job for each cluster, and the default window of 30 s.
groups:
  - name: flowdedup
    rules:
      - alert: FlowdedupNodeDown
        expr: max by (job) (flowdedup_cluster_members_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node is down or has a failed disk.
          runbook: docs/operations.md#lost-machine
      - alert: FlowdedupUnderReplicated
        expr: max by (job) (flowdedup_cluster_degraded_streams) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Acknowledged requests lack their second copy.
          runbook: docs/operations.md#lost-machine
      - alert: FlowdedupNoQuorum
        expr: max by (job) (flowdedup_metadata_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node reaches a metadata leader.
          runbook: docs/operations.md#lost-quorum
      - alert: FlowdedupNoMetrics
        expr: |
          group by (job) (last_over_time(flowdedup_ready[1d])) unless group by (job) (flowdedup_ready)
          or on () absent(flowdedup_ready)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Prometheus reaches no node.
          runbook: docs/operations.md#lost-quorum
      - alert: FlowdedupDeadlineAtRisk
        expr: min by (job) (flowdedup_cluster_decision_lag_seconds and flowdedup_metadata_has_leader == 1) > 45
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Decisions lag by half of the time that the deadline allows.
          runbook: docs/operations.md#overload
      # Agents back off, so the nodes count few requests while they all refuse.
      - alert: FlowdedupRefusingSpans
        expr: |
          sum by (job) (rate(flowdedup_ingest_requests_total{outcome=~"refused|unconfirmed"}[5m]))
          / sum by (job) (rate(flowdedup_ingest_requests_total[5m])) > 0.05
          or 1 - avg_over_time(max by (job) (flowdedup_ready)[5m:15s]) > 0.05
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 5% of the requests are refused or unconfirmed.
          runbook: docs/operations.md#overload
      - alert: FlowdedupNodeOverloaded
        expr: flowdedup_admission_overloaded == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A node slows its clients down, so they may drop spans.
          runbook: docs/operations.md#overload
      - alert: FlowdedupNodeNotReady
        expr: flowdedup_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node accepts no spans. Its /readyz gives the reason.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupDataLost
        expr: |
          max by (job) (flowdedup_cluster_lost_ranges) > 0
          unless max by (job) (flowdedup_cluster_lost_ranges) <= max by (job) (flowdedup_cluster_lost_ranges offset 1h)
          or max by (job) (flowdedup_cluster_lost_seconds) > max by (job) (flowdedup_cluster_lost_seconds offset 1h)
        labels: {severity: critical}
        annotations:
          summary: Acknowledged spans may have been lost.
          runbook: docs/operations.md#lost-quorum
      - alert: FlowdedupStoredTracesLost
        expr: flowdedup_raft_lost_blocks > 0
        labels: {severity: critical}
        annotations:
          summary: No replica has an intact copy of some stored traces.
          runbook: docs/replication.md#damage
      - alert: FlowdedupDiskFilling
        expr: |
          flowdedup_disk_used_bytes / flowdedup_disk_budget_bytes > 0.7
          or flowdedup_store_bytes / flowdedup_disk_budget_bytes > 0.4
          or flowdedup_store_bytes / (flowdedup_disk_used_bytes + flowdedup_disk_available_bytes) > 0.4
          or flowdedup_disk_available_bytes < 2 * 2^30 + flowdedup_disk_used_bytes / 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node is near a disk limit at which spans are refused.
          runbook: docs/operations.md#full-disk
      - alert: FlowdedupMemoryFilling
        expr: flowdedup_assembly_memory_bytes / flowdedup_assembly_memory_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Assembly is near the memory limit at which spans are refused.
          runbook: docs/operations.md#overload
      - alert: FlowdedupLateSpans
        expr: |
          sum by (job) (rate(flowdedup_registry_late_spans_total[5m]))
          / sum by (job) (rate(flowdedup_ingest_spans_accepted_total[5m])) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the spans are late. Run flowdedup late.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupServiceLimited
        expr: max by (job, service, reason) (flowdedup_service_limited{mode="automatic"}) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            Spans of {{ $labels.service }} are refused, because {{ $labels.reason }}.
            Repair the service as flowdedup services says, or run flowdedup services unlimit.
          runbook: docs/service-limits.md
      - alert: FlowdedupServiceAtFixedLimit
        expr: max by (job, service, reason) (flowdedup_service_limited{mode="fixed"}) > 0
        labels: {severity: info}
        annotations:
          summary: Spans of {{ $labels.service }} are refused, because {{ $labels.reason }}.
          runbook: docs/service-limits.md
      - alert: FlowdedupLateErrors
        expr: |
          sum by (job) (max by (job, shard) (max_over_time(flowdedup_registry_late_errors_total[30m]))
          - min by (job, shard) (min_over_time(flowdedup_registry_late_errors_total[30m]))) > 0
        labels: {severity: warning}
        annotations:
          summary: Failed spans arrived late, so their flows may look healthy. Run flowdedup late.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupGroupsTruncated
        expr: |
          sum by (job) (max by (job, shard) (max_over_time(flowdedup_registry_groups_truncated_total[30m]))
          - min by (job, shard) (min_over_time(flowdedup_registry_groups_truncated_total[30m]))) > 0
        labels: {severity: warning}
        annotations:
          summary: Link groups have reached a size limit.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupSubsetFlows
        expr: sum by (job) (increase(flowdedup_materialize_subset_flows_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A known flow has occurred without some of its spans. Run flowdedup changes.
          runbook: docs/new-flows.md
      - alert: FlowdedupExportLagging
        expr: max by (job) (flowdedup_export_lag_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The export backend is over 10 minutes behind.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupExportSkipping
        expr: >-
          sum by (job) (increase(flowdedup_export_rejected_traces_total[30m])
          + increase(flowdedup_export_rejected_spans_total[30m])
          + increase(flowdedup_export_expired_memberships_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The export has skipped traces or spans. Run flowdedup status.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupArchiveMissingSpans
        # The gauge falls again when a missed period expires.
        expr: max by (job) (flowdedup_archive_missed_seconds - min_over_time(flowdedup_archive_missed_seconds[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The archive has missed a period. Run flowdedup status.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupClockSkew
        expr: abs(flowdedup_clock_skew_seconds) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A wall clock differs from cluster time by over 5 s.
          runbook: docs/operations.md#runbook
      - alert: FlowdedupCertificateExpiring
        expr: flowdedup_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The node certificate expires within 21 days.
          runbook: docs/security.md#renew-certificates
      - alert: FlowdedupClientCertificateExpiring
        expr: min by (job, common_name) (flowdedup_client_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate that the client {{ $labels.common_name }} uses has expired or expires within 21 days.
          runbook: docs/security.md#renew-certificates
      - alert: FlowdedupCredentialsInvalid
        expr: flowdedup_credentials_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node cannot load its credential directory. Its log gives the cause.
          runbook: docs/security.md#rotation
