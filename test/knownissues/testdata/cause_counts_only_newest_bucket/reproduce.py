#!/usr/bin/env python3
"""A cause's trace count covers one bucket of the range. --control: all failures are in one bucket."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def create_traces(trace_count: int, is_error: bool) -> list[Any]:
    return [span for trace_id in (create_trace_id() for _ in range(trace_count)) for span in [
        create_span(trace_id, 1, 0, "api", "POST /pay"), create_span(trace_id, 2, 1, "database", "INSERT", is_error=is_error)]]


def reproduce(is_control: bool) -> bool | None:
    with Cluster() as cluster:
        cluster.wait_for_next_bucket()
        cluster.send_spans(create_traces(10, False))
        deploy_time = cluster.wait_for_next_bucket()
        cluster.send_spans(create_traces(500, True))
        if not is_control:
            cluster.wait_for_next_bucket()
        cluster.wait_until_sealed(cluster.send_spans(create_traces(2, True)))
        print(cluster.run_command("changes", "--from", format_time(deploy_time))[1])
        cause, = cluster.get_json("/changes?from=" + format_time(deploy_time))["causes"]
        print(f"trace_count is {cause['trace_count']}, expected 502")
        return cause["trace_count"] != 502


run_reproduction(reproduce)
