#!/usr/bin/env python3
"""changes and diff miss a change of a tag's type. --control: the tag's value changes instead."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster() as cluster:
        def send_trace(status_code: int | str) -> Any:
            cluster.wait_for_next_bucket()
            return cluster.send_spans([create_span(create_trace_id(), 1, 0, "api", "GET /orders", attributes={"http.status_code": status_code})])

        send_trace("200")
        deploy_time = send_trace("201" if is_control else 200)
        cluster.wait_until_sealed(deploy_time)
        changes = cluster.get_json("/changes?from=" + format_time(deploy_time))
        (flow,), (cause,) = changes["new"], changes["causes"]
        print(cluster.run_command("changes", "--from", format_time(deploy_time))[1])
        print(cluster.run_command("diff", flow["fingerprint"])[1])
        spans = cluster.get_json(f"/flows/{flow['fingerprint']}/difference")["spans"]
        return cause["kind"] == "duration" or all(span["change"] == "unchanged" for span in spans)


run_reproduction(reproduce)
