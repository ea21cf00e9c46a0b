#!/usr/bin/env python3
"""The export goes to a Collector without a queue, whose exporter sends plain HTTP to a TLS port by mistake. That port
answers 400 to everything. The mistake is then repaired. --control points the exporter at a closed port instead."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from connectors_cluster import *
from connectors_backend import Backend

scheme, gateway_port, backend_port, tls_port = os.environ.get("SCHEME", "grpc"), BASE_PORT + 5, BASE_PORT + 6, BASE_PORT + 7
backend = Backend(backend_port)
# Go's net/http and nginx answer 400 to plain HTTP on a TLS port.
Backend(tls_port, lambda body: 400)


def start_gateway(cluster: Cluster, port: int) -> subprocess.Popen[Any]:
    config = {
        "receivers": {"otlp": {"protocols": {scheme: {"endpoint": f"127.0.0.1:{gateway_port}"}}}},
        "exporters": {"otlp_http": {"endpoint": f"http://127.0.0.1:{port}", "compression": "none",
                                    "sending_queue": {"enabled": False}, "retry_on_failure": {"enabled": False}}},
        "service": {"telemetry": {"metrics": {"level": "none"}},
                    "pipelines": {"traces": {"receivers": ["otlp"], "exporters": ["otlp_http"]}}}}
    return cluster.start_process("gateway", [os.environ["OTELCOL"], "--config=yaml:" + json.dumps(config)])


with Cluster(flags=[f"--export-endpoint={scheme}://127.0.0.1:{gateway_port}"]) as cluster:
    for batch in range(4):
        spans = [build_span(new_trace_id(), f"operation-{batch}-{number}") for number in range(500)]
        cluster.send_request(build_request("checkout", spans))
    stored_ids = {record["trace_id"] for record in cluster.read_sealed_records()}
    gateway = start_gateway(cluster, tls_port + 1 if IS_CONTROL else tls_port)
    time.sleep(25)
    print("during the mistake:", cluster.read_export_metrics(), "health:", cluster.read_json("/api/v1/status")["health"])
    gateway.kill()
    gateway.wait()
    start_gateway(cluster, backend_port)
    cluster.send_request(build_request("checkout", [build_span(later_id := new_trace_id(), "after the repair")]))
    assert wait_until(lambda: later_id in backend.get_trace_ids(), 60), "the repaired gateway delivers nothing"
    wait_until(lambda: stored_ids <= backend.get_trace_ids(), 30)
    print("after the repair:", cluster.read_export_metrics())
missing_ids = stored_ids - backend.get_trace_ids()
print(f"stored: {len(stored_ids)}, never exported: {len(missing_ids)}")
sys.exit(1 if missing_ids else 0)
