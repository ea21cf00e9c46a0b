#!/usr/bin/env python3
"""A fixed service limit admits many times its rate from a batch job, and from exporters that have a backlog.
--control offers a constant rate of five times the limit instead."""
from __future__ import annotations
import os, sys, threading, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

DURATION, WARM_UP = 100, 20
limits = {"steady": 1000} if "--control" in sys.argv else {"batch": 100, "backlog": 1000}
span_template = encode_span(b"\1" * 16)
responses = []

def send_spans(service: str, span_count: int, index: int) -> Any:
    spans = [span_template.replace(b"\1" * 16, os.urandom(16)) for _ in range(span_count)]
    is_accepted = cluster.send_request(encode_request(service, spans), index % 3)[0] == 200
    if time.time() > start + WARM_UP:
        responses.append((service, span_count, is_accepted))
    return is_accepted

def run_periodically(service: str, period: float, request_count: int, span_count: int) -> None:
    for number in range(round(DURATION / period)):
        time.sleep(max(0, start + 0.05 + number * period - time.time()))
        for index in range(request_count):
            send_spans(service, span_count, index)

def drain_backlog(index: int) -> None:
    """Sends like one of a Collector's ten queue consumers, and obeys Retry-After."""
    while time.time() < start + DURATION:
        if not send_spans("backlog", 512, index):
            time.sleep(1)

with Cluster() as cluster:
    for service, limit in limits.items():
        if cluster.change_api("POST", "/services/limit", {"service": service, "mode": "fixed", "spans_per_second": limit})[0] != 200:
            exit_with_harness_error(f"cannot limit {service}")
    time.sleep(3)
    start = time.time()
    tasks = [(run_periodically, ("steady", 0.1, 1, 500))] if "steady" in limits else \
        [(run_periodically, ("batch", 20, 10, 2000))] + [(drain_backlog, (index,)) for index in range(10)]
    threads = [threading.Thread(target=function, args=arguments) for function, arguments in tasks]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    factors = []
    for service, limit in limits.items():
        accepted, refused = (sum(count for name, count, result in responses if name == service and result == outcome) for outcome in (True, False))
        factors.append(accepted / (DURATION - WARM_UP) / limit)
        print(f"{service}: limit {limit} spans/s, acknowledged {factors[-1] * limit:.0f} spans/s ({factors[-1]:.1f} times), {refused} spans refused")
    sys.exit(1 if max(factors) > 2 else 0)
