#!/usr/bin/env python3
"""The large spans of service "reports" fill the logs, and the automatic limit rejects the unchanged service "checkout".
One Collector batches both: 500 small spans of checkout, and after 60 s one span of 900 kB of reports.
--control sends the spans of reports in requests of their own."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

REQUESTS_PER_SECOND, QUIET_TIME, DURATION = 12, 60, 150
span_template = encode_span(b"\1" * 16, extra=encode_attribute(9, "http.route", "/api/v1/cart/items"))

def build_small_spans(service: str, span_count: int) -> bytes:
    return encode_request(service, [span_template.replace(b"\1" * 16, os.urandom(16)) for _ in range(span_count)])

with Cluster(window="5s", bucket="20s", lookback="60s", disk_budget="600MiB") as cluster:
    start, limited_services, last_observation, rejected_count, refused_count = time.time(), set(), None, 0, 0
    for number in range(DURATION * REQUESTS_PER_SECOND):
        time.sleep(max(0, start + number / REQUESTS_PER_SECOND - time.time()))
        body = os.urandom(900_000 if number >= QUIET_TIME * REQUESTS_PER_SECOND else 20)
        reports = encode_request("reports", [encode_span(os.urandom(16), extra=encode_attribute(9, "body", encode_field(7, body)))])
        if "--control" in sys.argv:
            cluster.send_request(reports, number % 3)
            reports = b""
        status, _, response = cluster.send_request(build_small_spans("checkout", 500) + reports, number % 3)
        rejected_count += 500 * (status == 200 and b'service "checkout" is limited' in response)
        refused_count += cluster.send_request(build_small_spans("search", 200), number % 3)[0] != 200
        if number % (2 * REQUESTS_PER_SECOND) == 0:
            status = cluster.read_api("/status")
            limited_services.update(status.get("limited_services") or [])
            observation = [entry["description"][:140] for entry in status["notices"] + status["problems"]]
            if observation != last_observation:
                print(f"{time.time() - start:.0f} s:", status["health"], last_observation := observation)
    print(f"limited: {sorted(limited_services)}; spans of checkout rejected without a retry: {rejected_count};",
        f"requests of a third service refused: {refused_count}")
    sys.exit(1 if "checkout" in limited_services else 0)
