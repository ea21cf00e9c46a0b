#!/usr/bin/env python3
"""The field new of sealed records changes when an older bucket expires. --control: no refusal."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster(window=1, bucket=10, options=["--retention=70s"]) as cluster:
        def send_trace(name: str) -> Any:
            return cluster.send_spans([create_span(create_trace_id(), 1, 0, "api", name)])

        first_bucket = cluster.wait_for_next_bucket()
        send_trace("GET /steady")
        time.sleep(4)
        if not is_control:
            assert cluster.run_command("services", "limit", "batch", "--spans-per-second=0")[0] == 0
            time.sleep(0.5)
            assert cluster.post_spans([create_span(create_trace_id(), 1, 0, "batch", "job")])[0] == 503
        send_trace("GET /rare")
        assert cluster.run_command("services", "reset", "batch")[0] == 0
        for bucket_index in range(1, 6):
            time.sleep(first_bucket / 1000 + 10 * bucket_index + 7 - time.time())
            arrival = send_trace("GET /steady")
        send_trace("GET /rare")
        cluster.wait_until_sealed(arrival)
        values, has_bug = {}, False
        while time.time() < first_bucket / 1000 + 125:
            for start in range(first_bucket, first_bucket + 60_000, 10_000):
                status, _, body = cluster.call_node(0, "GET", f"/api/v1/buckets/{format_time(start)}/flows")
                for record in map(json.loads, body.splitlines() if status == 200 else []):
                    key = (record["root_name"], record["bucket"])
                    if values.get(key, record["new"]) != record["new"]:
                        has_bug = True
                        print(f"{time.time() - first_bucket / 1000:.0f} s: {key}, first seen {record['first_seen']}: new changes to {record['new']}")
                    values[key] = record["new"]
            time.sleep(0.5)
        assert len(values) == 8, values
        return has_bug


run_reproduction(reproduce)
