# An OpenTelemetry Collector on each application host. It needs a distribution with the file_storage extension and the
# redaction and transform processors, such as otelcol-contrib.
# Requests stay in the queue on disk until the cluster acknowledges them.
extensions:
  file_storage:
    directory: ${env:QUEUE_DIRECTORY:-/var/lib/otelcol/flowdedup}
    create_directory: true
    fsync: true

receivers:
  otlp:
    protocols:
      grpc:
        endpoint: ${env:OTLP_GRPC_ADDRESS:-127.0.0.1:4317}
      http:
        endpoint: ${env:OTLP_HTTP_ADDRESS:-127.0.0.1:4318}

# The cluster stores spans unchanged, so card numbers are masked here, before the queue. The pattern matches 13 to 19
# digits that start like a card number, also in the groups of a printed card. It masks other numbers of that form too.
processors:
  # Attributes of resources, scopes, spans and events. A number, array or map with a match becomes a string.
  redaction/cards:
    allow_all_keys: true
    redact_all_types: true
    summary: silent
    blocked_values: ['\b(?:2[2-7]|[3-6]\d)\d\d(?:\d{9,15}|(?:[ -]\d{4}){3}|[ -]\d{6}[ -]\d{4,5})\b']
  transform/cards:
    error_mode: propagate
    trace_statements:
      - 'replace_pattern(span.name, "\\b(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:[ -]\\d{4}){3}|[ -]\\d{6}[ -]\\d{4,5})\\b", "****")'
      - 'replace_pattern(span.status.message, "\\b(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:[ -]\\d{4}){3}|[ -]\\d{6}[ -]\\d{4,5})\\b", "****")'
      - 'replace_pattern(spanevent.name, "\\b(?:2[2-7]|[3-6]\\d)\\d\\d(?:\\d{9,15}|(?:[ -]\\d{4}){3}|[ -]\\d{6}[ -]\\d{4,5})\\b", "****")'

exporters:
  otlp_grpc:
    # HOST:PORT. The host name should resolve to several nodes, or to a load balancer.
    endpoint: dns:///${env:FLOWDEDUP_ENDPOINT}
    balancer_name: round_robin
    compression: zstd
    # This exceeds the time for a scan plus the 8 s after which a node answers that it could not confirm a request.
    timeout: 30s
    tls:
      ca_file: ${env:FLOWDEDUP_CREDENTIALS}/ca.crt
      cert_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.crt
      key_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.key
      reload_interval: 1m
    retry_on_failure:
      # Short intervals keep a retried span inside its trace's window.
      initial_interval: 500ms
      max_interval: 2s
      max_elapsed_time: 0
    sending_queue:
      storage: file_storage
      sizer: bytes
      queue_size: 1073741824

service:
  extensions: [file_storage]
  pipelines:
    traces:
      # A batch processor would acknowledge spans that are only in memory.
      receivers: [otlp]
      processors: [redaction/cards, transform/cards]
      exporters: [otlp_grpc]
