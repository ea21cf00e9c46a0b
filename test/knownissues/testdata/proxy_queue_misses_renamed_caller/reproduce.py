#!/usr/bin/env python3
"""A Collector whose queue a limited service blocks shares a load balancer's upstream connection with a healthy client.
A name rule has renamed the callers since their flows were stored.
--control sends the healthy client's requests directly to the node. Set HAPROXY to use that program as the balancer."""
import http.client
import http.server
import json
import os
import subprocess
import sys
import threading
import time

from connectors_cluster import (BASE_PORT, FLOWDEDUP, IS_CONTROL, Cluster, build_request, build_span, call_http,
                                new_trace_id, wait_until)

BALANCER_PORT, BLOCKED_PORT, HEALTHY_PORT = BASE_PORT + 5, BASE_PORT + 6, BASE_PORT + 7
HAPROXY = os.environ.get("HAPROXY")
NODE_ADDRESS = f"{Cluster.get_host(1)}:{BASE_PORT + 1}"
ROUTE_COUNT = 10


def start_balancer(cluster: Cluster) -> None:
    """Starts an HTTP reverse proxy with a pool of upstream connections."""
    if HAPROXY:
        with open(f"{cluster.directory}/haproxy.cfg", "w") as file:
            file.write(f"global\n nbthread 1\n maxconn 100\nlisten otlp\n mode http\n bind 127.0.0.1:{BALANCER_PORT}\n"
                       f" server node {NODE_ADDRESS}\n")
        cluster.start_process("haproxy", [HAPROXY, "-db", "-f", file.name])
        return
    pool: list[http.client.HTTPConnection] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            try:
                upstream = pool.pop()
            except IndexError:
                upstream = http.client.HTTPConnection(NODE_ADDRESS)
            upstream.request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers))
            response = upstream.getresponse()
            body = response.read()
            pool.insert(0, upstream)
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", BALANCER_PORT), Handler)
    server.handle_error = lambda *_: None  # Requests fail once the cluster stops.
    threading.Thread(target=server.serve_forever, daemon=True).start()


def send_to_collector(port: int, request: dict) -> bool:
    return call_http("127.0.0.1", port, "POST", "/v1/traces", request)[0] == 200


def start_collector(cluster: Cluster, port: int, address: str) -> None:
    config = {
        "receivers": {"otlp": {"protocols": {"http": {"endpoint": f"127.0.0.1:{port}"}}}},
        "exporters": {"otlp_http": {"endpoint": f"http://{address}"}},
        "service": {"telemetry": {"metrics": {"level": "none"}},
                    "pipelines": {"traces": {"receivers": ["otlp"], "exporters": ["otlp_http"]}}}}
    cluster.start_process(str(port), [os.environ["OTELCOL"], "--config=env:CONFIG"], {"CONFIG": json.dumps(config)})
    if not wait_until(lambda: send_to_collector(port, {}), 60):
        raise RuntimeError("the Collector is not ready: " + cluster.read_log(str(port))[-2000:])


def send_healthy_load() -> None:
    for _ in range(6000):
        send_to_collector(HEALTHY_PORT, build_request("search", [build_span(new_trace_id(), "query")]))
        time.sleep(0.05)


def send_traces(cluster: Cluster, interval: float) -> None:
    for index in range(ROUTE_COUNT):
        trace_id = new_trace_id()
        cluster.send_request(build_request("frontend", [build_span(trace_id, f"route {index}")]))
        assert send_to_collector(BLOCKED_PORT, build_request("payment", [build_span(trace_id, "charge", 2, 1)]))
        assert send_to_collector(BLOCKED_PORT, build_request("batch", [build_span(new_trace_id(), "job")]))
        time.sleep(interval)


def check_bug() -> bool:
    with Cluster(window=int(os.environ.get("WINDOW", 8)), lookback=60) as cluster:
        start_balancer(cluster)
        start_collector(cluster, BLOCKED_PORT, f"127.0.0.1:{BALANCER_PORT}")
        start_collector(cluster, HEALTHY_PORT, NODE_ADDRESS if IS_CONTROL else f"127.0.0.1:{BALANCER_PORT}")
        threading.Thread(target=send_healthy_load, daemon=True).start()
        send_traces(cluster, 0.2)
        cluster.read_sealed_records()
        subprocess.run([FLOWDEDUP, "config", "name-rule", "add", "--service=frontend", "--pattern=^route", "--replacement=page",
                        f"--api={cluster.get_host(0)}:{BASE_PORT + 2}"], check=True)
        subprocess.run([FLOWDEDUP, "services", "limit", "batch", "--spans-per-second=0",
                        f"--api={cluster.get_host(0)}:{BASE_PORT + 2}"], check=True)
        time.sleep(3)
        for _ in range(12):  # These occupy the ten consumers of the Collector's queue.
            assert send_to_collector(BLOCKED_PORT, build_request("batch", [build_span(new_trace_id(), "job")]))
            time.sleep(0.2)
        time.sleep(8)
        send_traces(cluster, 1)
        records = [record for record in cluster.read_sealed_records() if record["root_service"] == "frontend"]
    whole, torn = ([record for record in records if record["span_count"] == count] for count in (2, 1))
    if len(whole) != ROUTE_COUNT or len(torn) != ROUTE_COUNT:
        raise RuntimeError(f"expected {ROUTE_COUNT} whole and {ROUTE_COUNT} torn records: {records}")
    announced_count = sum(record["new"] for record in torn)
    print(f"{announced_count} of {ROUTE_COUNT} torn traces are announced as new flows")
    return announced_count > 0


sys.exit(int(check_bug()))
