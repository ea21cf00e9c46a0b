#!/usr/bin/env python3
"""Filters miss names and tag values over 1 KiB. --control: shorter strings."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
from urllib.parse import urlencode


def reproduce(is_control: bool) -> bool | None:
    columns = ", ".join(f"t0.column_{index}" for index in range(10 if is_control else 90))
    name, error_type = f"SELECT {columns} FROM payments FOR UPDATE", f"cannot execute SELECT {columns}: deadlock"
    with Cluster() as cluster:
        trace_id = create_trace_id()
        arrival = cluster.send_spans([create_span(trace_id, 1, 0, "api", "POST /pay"),
                                      create_span(trace_id, 2, 1, "database", name, attributes={"error.type": error_type})])
        cluster.wait_until_sealed(arrival)
        path = f"/buckets/{format_time(cluster.get_bucket_start(arrival))}/flows?"
        assert len(cluster.get_lines(path + "service=database")) == 1
        assert name.encode() in cluster.get_body(f"/traces/{trace_id}")
        match_counts = [(parameter, len(cluster.get_lines(path + urlencode({parameter: value})))) for parameter, value in [
            ("operation", name), ("search", "payments"), ("search", "deadlock"), ("tag", "error.type=" + error_type)]]
        jaeger_path = "/api/traces?" + urlencode({"service": "database", "operation": name})
        match_counts.append(("Jaeger operation", len(cluster.get_json(jaeger_path)["data"])))
        listed_name, = cluster.get_json("/api/services/database/operations")["data"]
        jaeger_path = "/api/traces?" + urlencode({"service": "database", "operation": listed_name})
        match_counts.append(("Jaeger operation as listed", len(cluster.get_json(jaeger_path)["data"])))
        print(f"span name of {len(name)} bytes; expected 1 match for each of {match_counts}")
        return any(count != 1 for _, count in match_counts)


run_reproduction(reproduce)
