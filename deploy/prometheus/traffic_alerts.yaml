# Alerts on the traced services. They need one target for each cluster, which is scraped at /metrics/traffic every 15 s
# and at /metrics/changes every 30 s (docs/traffic.md). A link leads to that target, or to the external label flowdedup_url.
groups:
  # The baseline is the half hour before the last two minutes. So an alert resolves once its cause has become usual.
  - name: flowdedup-traffic-baseline
    interval: 1m
    rules:
      - record: flowdedup:requests:baseline
        expr: |
          sum by (instance, service, span_name) (
            increase(traces_spanmetrics_calls_total{span_kind=~"SPAN_KIND_(SERVER|CONSUMER)"}[30m] offset 2m)) > 0
      # The three added errors keep a short baseline from underestimating the share.
      - record: flowdedup:error_share:baseline
        expr: |
          (3 + (
            sum by (instance, service, span_name) (increase(traces_spanmetrics_calls_total{
              span_kind=~"SPAN_KIND_(SERVER|CONSUMER)", status_code="STATUS_CODE_ERROR"}[30m] offset 2m))
            or 0 * flowdedup:requests:baseline
          )) / flowdedup:requests:baseline
      - record: flowdedup:p99_seconds:baseline
        expr: |
          histogram_quantile(0.99, sum by (instance, service, span_name, le) (
            increase(traces_spanmetrics_latency_bucket{span_kind=~"SPAN_KIND_(SERVER|CONSUMER)"}[30m] offset 2m)))
          and flowdedup:requests:baseline >= 600
  - name: flowdedup-traffic
    interval: 15s
    rules:
      - record: flowdedup:requests:increase1m
        expr: |
          sum by (instance, service, span_name) (
            increase(traces_spanmetrics_calls_total{span_kind=~"SPAN_KIND_(SERVER|CONSUMER)"}[1m])) > 0
      # Chance alone almost never gives ten errors more than three times the expected number.
      - alert: FlowdedupErrorsRising
        expr: |
          sum by (instance, service, span_name) (increase(traces_spanmetrics_calls_total{
            span_kind=~"SPAN_KIND_(SERVER|CONSUMER)", status_code="STATUS_CODE_ERROR"}[1m]))
          > 10 + 3 * flowdedup:error_share:baseline * flowdedup:requests:increase1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.span_name }} of {{ $labels.service }} fails over three times as often as before."
          page: &changes '{{ or $externalLabels.flowdedup_url (print "https://" $labels.instance) }}/#/changes?service={{ urlquery $labels.service }}'
      # Two percent of 300 requests are six, so single outliers do not count.
      - alert: FlowdedupSlowRequests
        expr: |
          histogram_quantile(0.98, sum by (instance, service, span_name, le) (
            increase(traces_spanmetrics_latency_bucket{span_kind=~"SPAN_KIND_(SERVER|CONSUMER)"}[1m])))
          > clamp_min(3 * flowdedup:p99_seconds:baseline, 0.05)
          and flowdedup:requests:increase1m >= 300
        labels: {severity: warning}
        annotations:
          summary: "Over 2% of {{ $labels.span_name }} of {{ $labels.service }} take three times its earlier p99."
          page: '{{ or $externalLabels.flowdedup_url (print "https://" $labels.instance) }}/#/traffic?service={{ urlquery $labels.service }}'
      - alert: FlowdedupNewFailure
        expr: flowdedup_changes_cause_traces{kind="error"} >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.span_name }} of {{ $labels.service }} fails in a way that no earlier flow has."
          page: *changes
      - alert: FlowdedupFailureSurge
        expr: flowdedup_changes_surge_traces >= 10
        labels: {severity: warning}
        annotations:
          summary: "A known failure of {{ $labels.span_name }} of {{ $labels.service }} has become frequent."
          page: *changes
