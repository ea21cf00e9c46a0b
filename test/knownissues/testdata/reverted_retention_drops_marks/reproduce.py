#!/usr/bin/env python3
"""A retention that is shortened and restored at once removes may_be_partial. --control: 6d instead of 7s."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    # A shard checks for expiry every 10 s, so about one attempt in five deletes the bucket instead.
    for _ in range(3):
        with Cluster(bucket=10) as cluster:
            assert cluster.run_command("services", "limit", "database", "--spans-per-second=0")[0] == 0
            time.sleep(1)
            trace_id = create_trace_id()
            status, headers, body = cluster.post_spans(
                [create_span(trace_id, 1, 0, "api", "GET /orders"), create_span(trace_id, 2, 1, "database", "SELECT")])
            assert status == 200 and b"rejectedSpans" in body, (status, body)
            path = f"/buckets/{format_time(cluster.get_bucket_start(int(headers['flowdedup-arrival-ms'])))}/flows"
            assert cluster.run_command("services", "reset", "database")[0] == 0
            time.sleep(45 + random.uniform(0, 10))

            def read_marks() -> Any:
                record, = cluster.get_lines(path)
                return {name: record[name] for name in ("may_be_partial", "new")}

            expected = read_marks()
            assert expected == {"may_be_partial": True, "new": False}, expected
            for retention, delay in [("6d" if is_control else "7s", 1.5), ("7d", 12)]:
                assert cluster.run_command("config", "set", "--retention", retention)[0] == 0
                time.sleep(delay)
            if cluster.call_node(0, "GET", "/api/v1" + path)[0] != 404:
                print(f"before: {expected}\nafter: {read_marks()}")
                return read_marks() != expected
    raise RuntimeError("the bucket expired in every attempt")


run_reproduction(reproduce)
