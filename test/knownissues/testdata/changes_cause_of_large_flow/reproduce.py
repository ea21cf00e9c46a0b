#!/usr/bin/env python3
"""Reads the causes of two new flows when the baseline has a flow of 601 spans. --control uses 301 spans."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from typing import Any
from reads_cluster import *


def create_settlement(service_count: int, duration_ms: int = 10, is_error: bool = False) -> list[Any]:
    """Returns 1 + 3 * service_count spans. With is_error, the query of the last service fails, and so do its ancestors."""
    trace_id = create_trace_id()
    spans = [create_span(trace_id, 1, 0, "gateway", "POST /settlement", duration_ms, is_error)]
    for index in range(1, service_count + 1):
        service, method = f"ledger-{index}", f"finchline.ledger.v1.LedgerService{index}/PostSettlementEntries"
        is_failing = is_error and index == service_count
        spans += [create_span(trace_id, 10 * index, 1, "gateway", method, is_error=is_failing, kind=3),
                  create_span(trace_id, 10 * index + 1, 10 * index, service, method, is_error=is_failing, kind=2),
                  create_span(trace_id, 10 * index + 2, 10 * index + 1, service, "INSERT entries", is_error=is_failing, kind=3)]
    return spans


def reproduce_bug(is_control: bool) -> bool:
    service_count = 100 if is_control else 200
    refund_service = f"ledger-{service_count - 1}"
    with Cluster() as cluster:
        trace_id = create_trace_id()
        cluster.send_spans(create_settlement(service_count) + [create_span(create_trace_id(), 1, 0, refund_service, "POST /refund")])
        bucket = cluster.wait_for_next_bucket()
        refund = [create_span(trace_id, 1, 0, refund_service, "POST /refund"), create_span(trace_id, 2, 1, refund_service, "INSERT entries")]
        cluster.wait_until_sealed(cluster.send_spans(create_settlement(service_count, is_error=True) + refund))
        print(cluster.run_command("changes", "--from", format_time(bucket))[1])
        causes = cluster.get_json(f"/changes?from={format_time(bucket)}")["causes"]
        assert sum(cause["flow_count"] for cause in causes) == 2, causes
        expected = {("error", f"ledger-{service_count}", "INSERT entries"), ("call", refund_service, "INSERT entries")}
        return {(cause["kind"], cause["service"], cause["name"]) for cause in causes} != expected


run_reproduction(reproduce_bug)
