#!/usr/bin/env python3
"""An automatic limit for "span rate" outlasts the spike, because the retries that it causes count as traffic.
Service "web" sends 500 spans/s, and 12,000 more until 30 s after its limit starts. A refused request is retried every 2 s
for up to 60 s, as by flowdedup gen. --control does not retry."""
from __future__ import annotations
import heapq, os, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

QUIET_TIME, SPIKE_TIME_AFTER_LIMIT, OBSERVATION_TIME = 60, 30, 150

def build_request(service: str, span_count: int, body_size: int) -> Any:
    return encode_request(service, [encode_span(os.urandom(16), extra=encode_attribute(9, "body", encode_field(7, os.urandom(body_size))))
        for _ in range(span_count)])

with Cluster(window="5s", bucket="20s", lookback="60s", disk_budget="600MiB") as cluster:
    start, spike_end, retries, tick = time.time(), None, [], 0
    while time.time() < (spike_end + OBSERVATION_TIME if spike_end else start + 130):
        tick += 1
        time.sleep(max(0, start + tick / 4 - time.time()))
        now = time.time()
        if start + QUIET_TIME < now < (spike_end or now + 1):  # The requests of the spike are never retried.
            cluster.send_request(build_request("web", 3000, 1000), tick % 3)
        cluster.send_request(build_request("search", 250, 20), tick % 3)
        heapq.heappush(retries, (now, now + 60 * ("--control" not in sys.argv), build_request("web", 125, 1000)))
        while retries and retries[0][0] <= now:
            _, deadline, request = heapq.heappop(retries)
            if cluster.send_request(request, tick % 3)[0] == 503 and now < deadline:
                heapq.heappush(retries, (now + 2, deadline, request))
        if tick % 4 == 0:
            status = cluster.read_api("/status")
            if status.get("limited_services") and not spike_end:
                spike_end = now + SPIKE_TIME_AFTER_LIMIT
                print(f"{now - start:.0f} s: {status['notices'][0]['description']}")
            elif spike_end and not status.get("limited_services"):
                print(f"the limit has ended {now - spike_end:.0f} s after the spike")
                sys.exit(0)
    if not spike_end:
        exit_with_harness_error("the spike caused no limit")
    print(f"still limited {OBSERVATION_TIME} s after the spike; log MiB by node:", [node["stream_bytes"] // MIB for node in status["nodes"]])
    sys.exit(1)
