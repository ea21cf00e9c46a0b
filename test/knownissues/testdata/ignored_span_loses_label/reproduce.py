#!/usr/bin/env python3
"""A span that matches an --ignore rule but still counts loses its service, name and tags, so different flows merge."""
from __future__ import annotations
import os, random, subprocess, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from links_cluster import *

is_control = "--control" in sys.argv
SERVER_KIND = 2


def make_status_tag(code: Any) -> list[Any]:
    return [{"key": "http.response.status_code", "value": {"intValue": str(code)}}]


def make_nested_trace(trace_id: Any, middle_name: str, status_code: int = 200) -> list[Any]:
    return [make_span(trace_id, 1, 0, "POST /pay"), make_span(trace_id, 2, 1, middle_name, attributes=make_status_tag(status_code)),
            make_span(trace_id, 3, 2, "INSERT charges")]


def make_external_trace(trace_id: Any, name: str, status_code: int) -> list[Any]:
    return [make_span(trace_id, 1, 99, name, kind=SERVER_KIND, attributes=make_status_tag(status_code))]


with Cluster(bucket_ms=10000) as cluster:
    pattern = "^unused$" if is_control else "^(middleware|OPTIONS) "
    subprocess.run([os.environ["FLOWDEDUP"], "config", "name-rule", "add", "--pattern", pattern, "--ignore",
                    "--api", f"127.0.0.1:{cluster.base_port + 2}"], check=True)
    while cluster.read_api("/config")["scheduled"]:
        time.sleep(0.2)
    ids = [random.getrandbits(127) + 1 for _ in range(6)]
    # Each case has two traces that differ only in the label of a matching span that still counts.
    cases = {
        "name of a span with a counting child": [
            ("shop", make_nested_trace(ids[0], "middleware auth")), ("shop", make_nested_trace(ids[1], "middleware fraud-review"))],
        "tag of a span with a counting child": [
            ("billing", make_nested_trace(ids[2], "middleware auth", 200)), ("billing", make_nested_trace(ids[3], "middleware auth", 403))],
        "service, name and tag of an orphan (external parent)": [
            ("shop", make_external_trace(ids[4], "OPTIONS /cart", 204)), ("ledger", make_external_trace(ids[5], "OPTIONS /refund", 404))],
    }
    arrivals = [cluster.send_spans(spans, service=service) for traces in cases.values() for service, spans in traces]
    if len({cluster.get_bucket_start(arrival) for arrival in arrivals}) != 1 or not cluster.wait_until_sealed(arrivals[0]):
        exit_with_harness_error("the traces are not in one sealed bucket")
    records = cluster.list_records(arrivals[0])
    stored_ids, merged_count = {record["trace_id"] for record in records}, 0
    for name, traces in cases.items():
        stored_count = sum(spans[0]["traceId"] in stored_ids for _, spans in traces)
        print(f"{name}: {stored_count} of 2 flows are stored")
        merged_count += stored_count != 2
    for record in records:
        print(" ", record["fingerprint"], record["root_service"], record["root_name"], "occurrence_count", record["occurrence_count"])
sys.exit(1 if merged_count else 0)
