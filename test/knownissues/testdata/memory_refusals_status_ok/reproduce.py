#!/usr/bin/env python3
"""Nodes refuse a large share of the requests as "overloaded" while status is OK and the overload metric is 0.
Each node gets 12 concurrent requests of 8,192 spans, once a second. --control sends one at a time."""
from __future__ import annotations
import os, sys, threading, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

concurrency = 1 if "--control" in sys.argv else 12
span_template = encode_span(b"\1" * 16, extra=encode_attribute(9, "db.query.text", "x" * 300))
responses = []

def send_batch(request: Any, index: int) -> None:
    status, _, body = cluster.send_request(request, index)
    responses.append((status, body[4:68]))

with Cluster(memory_budget="256MiB") as cluster:
    observations = set()
    for second in range(25):
        request = encode_request("web", [span_template.replace(b"\1" * 16, os.urandom(16)) for _ in range(8192)])
        threads = [threading.Thread(target=send_batch, args=(request, index)) for index in range(3) for _ in range(concurrency)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(0.8)
        metrics = [line for index in range(3) for line in cluster.call_node(index, 2, "GET", "/metrics")[2].decode().splitlines()
            if line.startswith("flowdedup_admission_overloaded")]
        status = cluster.read_api("/status")
        observations.add((status["health"], len(status["problems"] + status["notices"]), max(metrics)))
    refusals = [message for status, message in responses if status == 503]
    print(f"{len(refusals)} of {len(responses)} requests refused: {set(refusals)}")
    print("(health, problems and notices, metric) in 25 samples:", observations)
    sys.exit(1 if len(refusals) > len(responses) / 10 and all(health == "ok" for health, _, _ in observations) else 0)
