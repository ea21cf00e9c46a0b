#!/usr/bin/env python3
"""A JavaScript SDK exports over gRPC through a health-checking TCP balancer, and its node is paused. --control kills the node instead.
Requires Node.js."""
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

from connectors_cluster import BASE_PORT, IS_CONTROL, Cluster, build_request, build_span, call_http, new_trace_id, parse_time, wait_until

BALANCER_PORT, SERVICE_PORT = BASE_PORT + 5, BASE_PORT + 6
SERVICE_SOURCE = """
const {NodeSDK, api} = require('@opentelemetry/sdk-node');
new NodeSDK().start();
require('http').createServer((request, response) => {
  const parent = api.trace.setSpanContext(api.ROOT_CONTEXT, {traceId: request.url.slice(1), spanId: '1'.padStart(16, '0'), traceFlags: 1});
  api.trace.getTracer('test').startSpan('charge', {}, parent).end();
  response.end();
}).listen(process.argv[2], '127.0.0.1');
"""


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    try:
        try:
            while data := source.recv(65536):
                destination.sendall(data)
        finally:
            destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def serve_balancer(cluster: Cluster, listener: socket.socket) -> None:
    """Connects each client to the node with the highest index whose /readyz passes."""
    while True:
        client, _ = listener.accept()
        index = next((index for index in (2, 1, 0) if cluster.call_api(index, "/readyz", timeout=1)[0] == 200), None)
        if index is None:
            client.close()
            continue
        node = socket.create_connection((cluster.get_host(index), BASE_PORT))
        for pair in ((client, node), (node, client)):
            threading.Thread(target=copy_stream, args=pair, daemon=True).start()


def send_traces(cluster: Cluster, duration_seconds: float) -> None:
    deadline = time.time() + duration_seconds
    while time.time() < deadline:
        trace_id = new_trace_id()
        if call_http("127.0.0.1", SERVICE_PORT, "GET", f"/{trace_id}")[0] != 200:
            raise RuntimeError("the JavaScript service does not answer")
        cluster.send_request(build_request("frontend", [build_span(trace_id, "checkout")]))
        time.sleep(0.5)


def check_bug() -> bool:
    with Cluster(window=6, bucket=10) as cluster:
        for name in ("package.json", "package-lock.json"):
            shutil.copy(os.path.join(os.environ["FLOWDEDUP_SOURCE"], "test/interop/js", name), cluster.directory)
        subprocess.run(["npm", "ci", "--silent", "--prefer-offline", "--no-audit"], cwd=cluster.directory, check=True)
        with open(source_path := f"{cluster.directory}/service.cjs", "w") as source_file:
            source_file.write(SERVICE_SOURCE)
        threading.Thread(target=serve_balancer, args=(cluster, socket.create_server(("127.0.0.1", BALANCER_PORT))), daemon=True).start()
        cluster.start_process("service", ["node", source_path, str(SERVICE_PORT)], {
            "OTEL_SERVICE_NAME": "payment", "OTEL_EXPORTER_OTLP_PROTOCOL": "grpc", "OTEL_BSP_SCHEDULE_DELAY": "1000",
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{BALANCER_PORT}", "OTEL_METRICS_EXPORTER": "none", "OTEL_LOGS_EXPORTER": "none"})
        if not wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", SERVICE_PORT)) == 0, 60):
            raise RuntimeError("the JavaScript service does not listen after 60 s")
        send_traces(cluster, 12)
        cluster.nodes[2].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        failed_at = time.time()
        send_traces(cluster, 55)
        records = cluster.read_sealed_records()
        for record in records:
            print(f"{parse_time(record['window_start']) - failed_at:+4.0f} s: {record['span_count']} of 2 spans, "
                  f"{record['occurrence_count']} traces, may_be_partial={record['may_be_partial']}, new={record['new']}")
        if not any(record["span_count"] == 2 for record in records):
            raise RuntimeError("no trace is whole, even before the fault")
        return any(record["span_count"] < 2 and not record["may_be_partial"] for record in records)


sys.exit(int(check_bug()))
