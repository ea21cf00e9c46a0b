#!/usr/bin/env python3
"""Slows a flow of 601 spans tenfold, across a duration threshold. --control sets no threshold."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from typing import Any
from reads_cluster import *


def create_settlement(service_count: int, duration_ms: int = 10, is_error: bool = False) -> list[Any]:
    """Returns 1 + 3 * service_count spans. With is_error, the query of service 7 fails, and so do its ancestors."""
    trace_id = create_trace_id()
    spans = [create_span(trace_id, 1, 0, "gateway", "POST /settlement", duration_ms, is_error)]
    for index in range(1, service_count + 1):
        service, method = f"ledger-{index}", f"finchline.ledger.v1.LedgerService{index}/PostSettlementEntries"
        is_failing = is_error and index == 7
        spans += [create_span(trace_id, 10 * index, 1, "gateway", method, is_error=is_failing, kind=3),
                  create_span(trace_id, 10 * index + 1, 10 * index, service, method, is_error=is_failing, kind=2),
                  create_span(trace_id, 10 * index + 2, 10 * index + 1, service, "INSERT entries", is_error=is_failing, kind=3)]
    return spans


def reproduce_bug(is_control: bool) -> bool:
    with Cluster() as cluster:
        if not is_control:
            status, output = cluster.run_command("config", "set", "--duration-thresholds", "1s")
            assert status == 0, output
            wait_until(lambda: not cluster.get_json("/config")["scheduled"], 90, "the identity change")
        for duration_ms in (300, 3000):
            bucket = cluster.wait_for_next_bucket()
            arrival = cluster.send_spans([span for _ in range(20) for span in create_settlement(200, duration_ms)] +
                                         [create_span(create_trace_id(), 1, 0, "gateway", "GET /small", duration_ms) for _ in range(20)])
        cluster.wait_until_sealed(arrival)
        print(cluster.run_command("changes", "--from", format_time(bucket))[1])
        names = {flow["root_name"] for flow in cluster.get_json(f"/changes?from={format_time(bucket)}")["shifted"]}
        assert "GET /small" in names, names
        return "POST /settlement" not in names


run_reproduction(reproduce_bug)
