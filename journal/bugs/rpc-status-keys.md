# A refused gRPC call was a repeat of the successful one

**Found by** an independent test with current OpenTelemetry instrumentation.

**Symptom.** With the default tag keys, a server span with `rpc.status_code=PERMISSION_DENIED` had the fingerprint of one with `OK`. Such a span has
no error status and no `error.type`.

**Cause.** The defaults had only `rpc.grpc.status_code`. The semantic conventions replaced it with `rpc.response.status_code` in 1.39, and
that with `rpc.status_code` in 1.45.

**Fix.** A new cluster has all three. The `semconv` packages 1.4 to 1.45 of the Go SDK show no other renaming of a default key:
`otel.status_code`, `error.type`, `http.response.status_code`, `service.namespace` and `deployment.environment.name` are in 1.45, and the
earlier names of two of them are defaults too. `db.response.status_code` and the error codes of Connect and JSON-RPC up to 1.38
were never defaults, and stay a choice of the operator.

**Test.** `TestDefaultTagKeysHaveTheRPCStatusOfEveryConvention`.

**Cost.** None for spans without these keys, whose labels stay. An existing cluster keeps its list until `config set --tag-keys` changes it.
