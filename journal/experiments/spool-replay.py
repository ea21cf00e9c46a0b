#!/usr/bin/env python3
"""Stops three nodes for 3 minutes under 200 spooling agents, and counts the whole traces of that time.

Usage: spool-replay.py BINARY BASE_PORT. It takes about 12 minutes and 212 ports.
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

AGENT_COUNT, TRACE_RATE, BATCH_SIZE, BATCH_SECONDS, STOP_SECONDS = 200, 500, 512, 5, 180
binary, base_port, directory = sys.argv[1], int(sys.argv[2]), tempfile.TemporaryDirectory()
api = f"127.0.0.1:{base_port + 2}"
batches: list[list[dict]] = [[] for _ in range(AGENT_COUNT)]
failures: list[str] = []


def start_process(*arguments: str) -> subprocess.Popen:
    return subprocess.Popen([binary, *arguments, "--log-level=error"], stderr=subprocess.DEVNULL)


def start_nodes() -> list[subprocess.Popen]:
    ports = [base_port, base_port + 4, base_port + 8]
    seeds = ",".join(f"127.0.0.1:{port + 3}" for port in ports)
    return [start_process(
        "serve", f"--id=n{port}", f"--machine={port}", f"--data-dir={directory.name}/{port}", f"--seeds={seeds}",
        "--bucket=1m", "--memory-budget=2GiB",
        *(f"--{name}=127.0.0.1:{port + index}" for index, name in enumerate(["otlp-grpc", "otlp-http", "api", "peer"])),
    ) for port in ports]


def get_agent_address(host: int) -> str:
    return f"127.0.0.1:{base_port + 12 + host}"


def fetch_text(url: str) -> str:
    return urllib.request.urlopen(url, timeout=20).read().decode()


def post_batch(host: int, spans: list[dict]) -> None:
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
    body = json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}).encode()
    request = urllib.request.Request(
        f"http://{get_agent_address(host)}/v1/traces", body, {"Content-Type": "application/json"})
    try:
        urllib.request.urlopen(request, timeout=10).close()
    except OSError as error:
        failures.append(str(error))


def flush_batch(host: int) -> None:
    if batches[host]:
        threading.Thread(target=post_batch, args=(host, batches[host])).start()
        batches[host] = []


def send_traces(name: str, seconds: int) -> int:
    """Returns the number of traces. Host 0 has every root, and the other spans favor low indexes."""
    start = time.monotonic()
    for count in range(seconds * TRACE_RATE):
        time.sleep(max(0, start + count / TRACE_RATE - time.monotonic()))
        trace_id, now = os.urandom(16).hex(), time.time_ns()
        for level in range(3):
            host = min(level, 1) * random.randrange(1 + random.randrange(AGENT_COUNT))
            batches[host].append({
                "traceId": trace_id, "spanId": f"{level + 1:016x}", "parentSpanId": f"{level:016x}" if level else "",
                "name": name, "startTimeUnixNano": now, "endTimeUnixNano": now + 1000})
            if len(batches[host]) == BATCH_SIZE:
                flush_batch(host)
        if count % (BATCH_SECONDS * TRACE_RATE) < 10 * AGENT_COUNT and count % 10 == 0:
            flush_batch(count % (BATCH_SECONDS * TRACE_RATE) // 10)
    return seconds * TRACE_RATE


def list_spool_sizes() -> list[int]:
    spools = [f"{directory.name}/spool{host}" for host in range(AGENT_COUNT)]
    return [sum(entry.stat().st_size for entry in os.scandir(spool)) for spool in spools]


def count_whole_traces(name: str) -> int:
    whole_count = 0
    for bucket in json.loads(fetch_text(f"http://{api}/api/v1/buckets"))["buckets"]:
        for line in fetch_text(f"http://{api}/api/v1/buckets/{bucket['start']}/representatives").splitlines():
            record = json.loads(line)
            if record["span_count"] == 3 and f'"name":"{name}"' in line:
                whole_count += record["occurrence_count"]
    return whole_count


nodes, agents = start_nodes(), []
try:
    subprocess.run([binary, "init", f"--api={api}"], check=True)
    agents = [start_process(
        "agent", f"--endpoint=127.0.0.1:{base_port}", "--otlp-grpc=", f"--otlp-http={get_agent_address(host)}",
        f"--spool-directory={directory.name}/spool{host}") for host in range(AGENT_COUNT)]
    time.sleep(15)
    send_traces("before", 10)
    for node in nodes:
        node.kill()
    trace_count = send_traces("during", STOP_SECONDS)
    sizes, nodes = sorted(list_spool_sizes()), start_nodes()
    print(f"spools: {sizes[0]} to {sizes[-1]} bytes, median {sizes[AGENT_COUNT // 2]}", flush=True)
    send_traces("after", 2 * STOP_SECONDS + 90)
    print(f"{count_whole_traces('during')} of {trace_count} traces are whole; {len(failures)} exports failed; "
          f"{sum(list_spool_sizes())} bytes remain in the spools")
finally:
    for process in nodes + agents:
        process.kill()
        process.wait()
