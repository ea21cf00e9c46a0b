#!/usr/bin/env python3
"""One representative with 320,000 links, stored after a short stall, stops the sealing of all later buckets for ever."""
from __future__ import annotations
import os, random, signal, subprocess, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from links_cluster import *

# The control sends the same traces and pauses the node in the same way, with 128,000 links in a trace.
SPAN_COUNT = 1000 if "--control" in sys.argv else 2500
LINKS_PER_SPAN = 128  # The default limit of the OpenTelemetry SDKs.
CURSOR_STEP_SECONDS = 4  # Four report intervals of 1 s.
MAX_ATTEMPTS = 5
ERROR_TEXT = "command size"


def create_id() -> int:
    return random.getrandbits(127) + 1


def sleep_until(moment: Any) -> None:
    time.sleep(max(moment - time.time(), 0))


def encode_batch_trace(name: str) -> list[bytes]:
    trace_id = create_id()
    return [encode_span(trace_id, 1, 0, name)] + [
        encode_span(trace_id, 2 + index, 1, "settle payments", [create_id() for _ in range(LINKS_PER_SPAN)])
        for index in range(SPAN_COUNT)]


def send_small_flows(cluster: Cluster) -> int:
    """Gives each of the 16 shards a few claims."""
    return cluster.send_protobuf([encode_span(create_id(), 1, 0, f"flow {create_id()}") for _ in range(64)])


with Cluster(bucket_ms=20000, memory="2GiB") as cluster:
    for attempt in range(MAX_ATTEMPTS):
        spans = encode_batch_trace(f"settlement {attempt}")
        step_start = (time.time() + 3) // CURSOR_STEP_SECONDS * CURSOR_STEP_SECONDS + CURSOR_STEP_SECONDS
        for offset in (-1.5, -0.5):
            sleep_until(step_start + offset)
            send_small_flows(cluster)
        sleep_until(step_start + 0.1)
        arrival = cluster.send_protobuf(spans, service="settlement")
        cluster.processes[2].send_signal(signal.SIGSTOP)
        sleep_until(step_start + 3.6)
        cluster.processes[2].send_signal(signal.SIGCONT)
        time.sleep(6)
        if cluster.find_log_lines(ERROR_TEXT):
            break
    print(f"{attempt + 1} attempts; the last trace arrived at {format_time(arrival)}")
    deadline = (cluster.get_bucket_start(arrival) + cluster.bucket_ms) / 1000 + 120
    is_sealed = cluster.wait_until_sealed(arrival, timeout=deadline + 10 - time.time())
    print("sealed by the deadline:", is_sealed)
    if not is_sealed:
        lines = cluster.find_log_lines(ERROR_TEXT)
        print(len(lines), "log lines like:", lines[-1:])
        print([(bucket["start"][11:19], bucket["state"]) for bucket in cluster.read_api("/buckets")["buckets"]])
        subprocess.run([os.environ["FLOWDEDUP"], "status", "--api", f"127.0.0.1:{cluster.base_port + 2}"])
        for index in range(cluster.node_count):
            cluster.kill_node(index, signal.SIGTERM)
            cluster.start_node(index)
            time.sleep(4)
        print("sealed after a restart of every node:", cluster.wait_until_sealed(arrival, timeout=20))
sys.exit(0 if is_sealed else 1)
