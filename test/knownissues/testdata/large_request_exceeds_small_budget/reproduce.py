#!/usr/bin/env python3
"""Requests of 63 MiB that are received, stored and read at once take nodes of 256 MiB above 1.25 times their budget.
--control sends 1 MiB."""
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

BUDGET_MEBIBYTES = 256
attribute = encode_attribute(9, "text", os.urandom((1 if "--control" in sys.argv else 63) * MIB // 2).hex())

def send_and_read_trace(cluster: Cluster, number: int) -> None:
    trace_id, index, deadline = os.urandom(16), number % cluster.node_count, time.time() + 120
    request = encode_request(f"import-{number}", [encode_span(trace_id, extra=attribute)])
    while cluster.send_request(request, index, timeout=120)[0] != 200:
        if time.time() > deadline:
            exit_with_harness_error("the request was not acknowledged")
        time.sleep(0.3)
    while cluster.call_node(index, 2, "GET", f"/api/v1/traces/{trace_id.hex()}")[0] != 200 and time.time() < deadline:
        cluster.call_node(index, 2, "GET", f"/api/v1/traces/{trace_id.hex()}?recover=true")

with Cluster(memory_budget=f"{BUDGET_MEBIBYTES}MiB", disk_budget="20GiB") as cluster, ThreadPoolExecutor(6) as clients:
    list(clients.map(lambda number: send_and_read_trace(cluster, number), range(12)))
    peaks = cluster.get_peak_mebibytes()
    print(f"peak MiB {peaks}")
    sys.exit(1 if max(peaks) > BUDGET_MEBIBYTES * 1.25 else 0)
