#!/usr/bin/env python3
"""One refused span in a Collector that keeps delivering hides the new flows of unrelated clients.
--control sets the limit, but sends no span of the limited service."""
import json
import os
import subprocess
import sys
import threading
import time

from connectors_cluster import (BASE_PORT, FLOWDEDUP, IS_CONTROL, Cluster, build_request, build_span, call_http,
                                new_trace_id, wait_until)

HEALTHY_PORT: int = BASE_PORT + 7
FLOW_COUNT: int = 10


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


def check_bug() -> bool:
    with Cluster(window=8, lookback=60) as cluster:
        start_collector(cluster, HEALTHY_PORT, f"{cluster.get_host(1)}:{BASE_PORT + 1}")
        threading.Thread(target=send_healthy_load, daemon=True).start()
        trace_id = new_trace_id()  # The shape of this trace is truncated.
        cluster.send_request(build_request("etl", [
            build_span(trace_id, f"step {number}", number, min(number - 1, 1)) for number in range(1, 3000)]))
        cluster.read_sealed_records()
        subprocess.run([FLOWDEDUP, "services", "limit", "batch", "--spans-per-second=0",
                        f"--api={cluster.get_host(0)}:{BASE_PORT + 2}"], check=True)
        time.sleep(3)
        if not IS_CONTROL:
            assert send_to_collector(HEALTHY_PORT, build_request("batch", [build_span(new_trace_id(), "job")]))
        time.sleep(12)
        cluster.send_request(build_request("other", [
            build_span(new_trace_id(), f"route {index}", 1, 9, kind=2) for index in range(FLOW_COUNT)]))
        records = [record for record in cluster.read_sealed_records() if record["root_service"] == "other"]
    if len(records) != FLOW_COUNT:
        raise RuntimeError(f"expected {FLOW_COUNT} records: {records}")
    new_count = sum(record["new"] for record in records)
    print(f"{new_count} of {FLOW_COUNT} unrelated whole flows are new")
    return new_count != FLOW_COUNT


sys.exit(int(check_bug()))
