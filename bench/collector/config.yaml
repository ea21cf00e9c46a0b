# Tail sampling of 100,000 spans/s (15,000 traces/s) with a 30 s window, tuned for CPU time per span.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: 127.0.0.1:13317

processors:
  tail_sampling:
    decision_wait: 30s
    # num_traces must exceed the 450,000 open traces. Otherwise traces are evicted before their decision, which
    # otelcol_processor_tail_sampling_sampling_trace_dropped_too_early counts.
    num_traces: 600000
    num_shards: 4
    expected_new_traces_per_sec: 15000
    # The cheapest policy: it hashes the trace ID and reads no span.
    policies:
      - name: one-in-10000
        type: probabilistic
        probabilistic: {sampling_percentage: 0.01}

exporters:
  nop:

service:
  pipelines:
    traces: {receivers: [otlp], processors: [tail_sampling], exporters: [nop]}
  telemetry:
    logs: {level: warn}
    metrics:
      level: basic
      readers:
        - pull: {exporter: {prometheus: {host: 127.0.0.1, port: 13388}}}
