# Status keys of proxies

Envoy reports a gRPC call's result as `grpc.status_code`, beside `http.status_code` 200, and can leave the span's status unset. With the
default tag keys, a refused call was a repeat of the successful one. The key is now a default. An upgrade adds no key, because that changes
fingerprints, so `status` names the missing ones.

| Proxy | Status key | Source |
|---|---|---|
| Envoy, Istio | `http.status_code`, `grpc.status_code` | Envoy's list of tracing tag names |
| nginx | `http.status_code` | A list of the default attributes of `ngx_otel_module` |
| Traefik 2 | `http.status_code` | `pkg/tracing/tracing.go` |
| Traefik 3 | `http.response.status_code` | `Tracer.CaptureResponse` |
| HAProxy | Chosen by the operator; the examples use `http.status_code` | `addons/ot/test/sa/ot.cfg` |
| Linkerd | `http.status_code` | `linkerd/trace-context/src/service.rs` |
| Kong | `http.status_code` | `runloop_before_header_filter` of its tracing instrumentation |
| Caddy | Those of `otelhttp`, which follows the semantic conventions | `modules/caddyhttp/tracing/tracer.go` |

Only Envoy's key was missing. These were single revisions, and no proxy was run.
