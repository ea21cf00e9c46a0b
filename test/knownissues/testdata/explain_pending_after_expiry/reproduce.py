#!/usr/bin/env python3
"""explain calls an expired representative pending. --control: lookback below retention."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster(lookback=5 if is_control else 120, options=["--retention=15s"]) as cluster:
        trace_id = create_trace_id()
        arrival = cluster.send_spans([create_span(trace_id, 1, 0, "api", "GET /orders")])
        cluster.wait_until_sealed(arrival)
        assert cluster.get_json(f"/traces/{trace_id}/explanation")["status"] == "representative"
        wait_until(lambda: cluster.call_node(0, "GET", f"/api/v1/traces/{trace_id}")[0] == 404, 60, "expiry")
        time.sleep(5)
        print(cluster.run_command("explain", trace_id)[1])
        return cluster.get_json(f"/traces/{trace_id}/explanation")["status"] == "pending"


run_reproduction(reproduce)
