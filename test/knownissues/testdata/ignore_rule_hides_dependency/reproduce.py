#!/usr/bin/env python3
"""An --ignore rule removes calls from /api/dependencies and traces from searches. --control: no rule."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster() as cluster:
        if not is_control:
            assert cluster.run_command("config", "name-rule", "add", "--service=cache", "--pattern=^GET$", "--ignore")[0] == 0
        time.sleep(9)
        start = cluster.wait_for_next_bucket()
        cluster.wait_until_sealed(cluster.send_spans([span for trace_id in (create_trace_id() for _ in range(10)) for span in [
            create_span(trace_id, 1, 0, "api", "GET /cart"), create_span(trace_id, 2, 1, "cache", "GET"), create_span(trace_id, 3, 1, "database", "SELECT")]]))
        record, = cluster.get_lines(f"/buckets/{format_time(start)}/flows")
        assert b'"cache"' in cluster.get_body("/traces/" + record["trace_id"])
        calls = {call["child"]: call["callCount"] for call in cluster.get_json(f"/api/dependencies?endTs={start + 5000}&lookback=5000")["data"]}
        match_count = len(cluster.get_json("/api/traces?service=cache")["data"])
        print(f"calls from api: {calls}; traces found for service=cache: {match_count}")
        return calls != {"cache": 10, "database": 10} or match_count != 1


run_reproduction(reproduce)
