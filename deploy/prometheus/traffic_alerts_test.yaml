# Each input is steady for 40 minutes. Run: promtool test rules traffic_alerts_test.yaml
rule_files: [traffic_alerts.yaml]
evaluation_interval: 15s
tests:
  # 2% of the requests fail, and then 38%.
  - interval: 15s
    input_series:
      - series: 'traces_spanmetrics_calls_total{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER"}'
        values: 0+98x160 15742+62x20
      - series: 'traces_spanmetrics_calls_total{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}'
        values: 0+2x160 358+38x20
    alert_rule_test:
      - {eval_time: 40m, alertname: FlowdedupErrorsRising, exp_alerts: []}
      - eval_time: 40m15s
        alertname: FlowdedupErrorsRising
        exp_alerts:
          - exp_labels: {instance: "a:4380", service: pay & go, span_name: charge, severity: warning}
            exp_annotations:
              summary: charge of pay & go fails over three times as often as before.
              page: https://a:4380/#/changes?service=pay+%26+go
  # 3% of the requests become slow.
  - interval: 15s
    input_series:
      - series: 'traces_spanmetrics_calls_total{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER"}'
        values: 0+100x160 16100+100x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="0.064"}'
        values: 0+100x160 16097+97x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="0.512"}'
        values: 0+100x160 16097+97x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="1.024"}'
        values: 0+100x160 16100+100x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="+Inf"}'
        values: 0+100x160 16100+100x20
    alert_rule_test:
      - {eval_time: 40m, alertname: FlowdedupSlowRequests, exp_alerts: []}
      - eval_time: 40m45s
        alertname: FlowdedupSlowRequests
        exp_alerts:
          - exp_labels: {instance: "a:4380", service: pay & go, span_name: charge, severity: warning}
            exp_annotations:
              summary: Over 2% of charge of pay & go take three times its earlier p99.
              page: https://a:4380/#/traffic?service=pay+%26+go
  - interval: 15s
    input_series:
      - series: 'flowdedup_changes_cause_traces{instance="a:4380", service="pay & go", span_name="charge", kind="error"}'
        values: 1+0x160 20+20x20
      - series: 'flowdedup_changes_cause_traces{instance="a:4380", service="pay & go", span_name="charge", kind="span"}'
        values: 100+0x180
    external_labels: {flowdedup_url: "http://traces"}
    alert_rule_test:
      - {eval_time: 40m, alertname: FlowdedupNewFailure, exp_alerts: []}
      - eval_time: 40m15s
        alertname: FlowdedupNewFailure
        exp_alerts:
          - exp_labels: {instance: "a:4380", service: pay & go, span_name: charge, severity: warning, kind: error}
            exp_annotations:
              summary: charge of pay & go fails in a way that no earlier flow has.
              page: http://traces/#/changes?service=pay+%26+go
  - interval: 15s
    input_series:
      - series: 'flowdedup_changes_surge_traces{instance="a:4380", service="pay & go", span_name="charge"}'
        values: _x161 20+20x20
    alert_rule_test:
      - {eval_time: 40m, alertname: FlowdedupFailureSurge, exp_alerts: []}
      - eval_time: 40m15s
        alertname: FlowdedupFailureSurge
        exp_alerts:
          - exp_labels: {instance: "a:4380", service: pay & go, span_name: charge, severity: warning}
            exp_annotations:
              summary: A known failure of charge of pay & go has become frequent.
              page: https://a:4380/#/changes?service=pay+%26+go
  # The load rises tenfold, with the same shares of errors and of slow requests.
  - interval: 15s
    input_series:
      - series: 'traces_spanmetrics_calls_total{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER"}'
        values: 0+90x160 15300+900x20
      - series: 'traces_spanmetrics_calls_total{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}'
        values: 0+10x160 1700+100x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="0.064"}'
        values: 0+95x160 16150+950x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="0.512"}'
        values: 0+95x160 16150+950x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="1.024"}'
        values: 0+100x160 17000+1000x20
      - series: 'traces_spanmetrics_latency_bucket{instance="a:4380", service="pay & go", span_name="charge", span_kind="SPAN_KIND_SERVER", le="+Inf"}'
        values: 0+100x160 17000+1000x20
    promql_expr_test:
      - {eval_time: 45m, expr: 'count_over_time(ALERTS[45m])', exp_samples: []}
