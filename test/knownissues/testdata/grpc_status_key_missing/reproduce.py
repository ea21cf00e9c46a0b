#!/usr/bin/env python3
"""One of 50 gRPC calls is refused. --control uses the deprecated key rpc.grpc.status_code."""
from __future__ import annotations
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reports_cluster import *


def check_bug(is_control: bool) -> bool | None:
    cases = [("rpc.grpc.status_code", 0, 7)] if is_control else [(key, "OK", "PERMISSION_DENIED") for key in ("rpc.status_code", "rpc.response.status_code")]
    with Cluster() as cluster:
        cluster.wait_for_next_bucket()
        build_call = lambda trace_id, key, code: build_span(trace_id, 1, 0, key, "pay.Cards/Charge", {"rpc.system.name": "grpc", key: code}, kind=SERVER)
        cluster.send_spans([build_call(create_trace_id(), key, success) for key, success, _ in cases for _ in range(49)])
        time.sleep(1.5)
        refused_ids = {key: create_trace_id() for key, _, _ in cases}
        cluster.send_spans([build_call(refused_ids[key], key, failure) for key, _, failure in cases])
        cluster.wait_for_sealing()
        print(cluster.run_command("flows"))
        statuses = {key: call_http(cluster.api_port, "GET", "/api/v1/traces/" + trace_id)[0] for key, trace_id in refused_ids.items()}
        print("status of GET /api/v1/traces/ID for the refused call:", statuses)
        return 404 in statuses.values()


run_reproduction(check_bug)
