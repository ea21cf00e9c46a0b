# An OpenTelemetry Collector on an application host, for those who cannot run `flowdedup agent`.
# It has no queue, no batching and no retries, so each SDK gets the cluster's answer and retries by itself. A queue or
# a batch processor would acknowledge spans that are not saved, and let one limited service block the others.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: ${env:OTLP_GRPC_ADDRESS:-127.0.0.1:4317}
        max_recv_msg_size_mib: 64
      http:
        endpoint: ${env:OTLP_HTTP_ADDRESS:-127.0.0.1:4318}

exporters:
  otlp_grpc:
    # HOST:PORT. The host name should resolve to several nodes, or to a load balancer.
    endpoint: dns:///${env:FLOWDEDUP_ENDPOINT}
    balancer_name: round_robin
    compression: zstd
    # The node masks card numbers before it logs the request, whatever the cluster's setting `mask`.
    headers:
      flowdedup-mask: card-numbers
    # This exceeds the 8 s after which a node answers that it could not confirm a request.
    timeout: 9s
    # Without pings, a paused or powered-off node keeps its share of the requests.
    keepalive:
      time: 10s
      timeout: 3s
    tls:
      ca_file: ${env:FLOWDEDUP_CREDENTIALS}/ca.crt
      cert_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.crt
      key_file: ${env:FLOWDEDUP_CREDENTIALS}/tls.key
      # This applies to cert_file and key_file. A change of ca_file needs a restart.
      reload_interval: 1m
    sending_queue:
      enabled: false
    retry_on_failure:
      enabled: false

service:
  pipelines:
    traces:
      receivers: [otlp]
      exporters: [otlp_grpc]
