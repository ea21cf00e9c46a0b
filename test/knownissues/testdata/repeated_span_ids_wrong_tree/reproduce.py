#!/usr/bin/env python3
"""One trace ID gets a call chain twice. --control gives the second chain its own span IDs."""
from __future__ import annotations
import os, sys
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reports_cluster import *


def build_chain(trace_id: Any, first_id: int, start_ns: int, collector: Any) -> list[Any]:
    options = {"resource": {"collector.name": collector}}
    return [build_span(trace_id, first_id, 0, "shop", "GET /cart", start_ns=start_ns, kind=SERVER, **options),
            build_span(trace_id, first_id + 1, first_id, "shop", "call", start_ns=start_ns + 10**6, kind=CLIENT, **options),
            build_span(trace_id, first_id + 2, first_id + 1, "cart", "serve", start_ns=start_ns + 2 * 10**6, kind=SERVER, **options)]


def check_bug(is_control: bool) -> bool | None:
    second_id, start_ns = 11 if is_control else 1, time.time_ns()
    cases = {"two runs with one random seed, 1 s apart": (10**9, "a"), "one run through two Collectors": (0, "b")}
    trace_ids, has_bug = {name: create_trace_id() for name in cases}, False
    with Cluster() as cluster:
        for name, (delay_ns, collector) in cases.items():
            cluster.wait_for_next_bucket()
            cluster.send_spans(build_chain(trace_ids[name], 1, start_ns, "a") + build_chain(trace_ids[name], second_id, start_ns + delay_ns, collector))
        cluster.wait_for_sealing()
        for name, trace_id in trace_ids.items():
            spans = cluster.get_json("/api/traces/" + trace_id)["data"][0]["spans"]
            parent_ids = [reference["spanID"] for span in spans for reference in span["references"]]
            child_counts = [(span["operationName"], parent_ids.count(span["spanID"])) for span in spans if span["operationName"] != "serve"]
            print(f"{name}:\n{cluster.run_command('trace', trace_id)}children of each span in /api/traces/ID (expected 1): {child_counts}\n")
            has_bug |= any(count != 1 for _, count in child_counts)
    return has_bug


run_reproduction(check_bug)
