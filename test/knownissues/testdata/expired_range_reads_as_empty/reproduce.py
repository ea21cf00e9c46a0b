#!/usr/bin/env python3
"""changes and late answer for expired buckets as if they were empty. --control: a retention of 1 h."""
from __future__ import annotations
import os, sys
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster(options=["--retention=1h" if is_control else "--retention=25s"]) as cluster:
        def send_traces(names: Sequence[str]) -> Any:
            start, spans = cluster.wait_for_next_bucket(), [create_span(create_trace_id(), 1, 0, "api", name) for name in names]
            assert cluster.get_bucket_start(cluster.send_spans(spans)) == start
            return start, spans[0][1]["traceId"]

        baseline, trace_id = send_traces(["GET /cart", "GET /orders", "POST /pay"])
        time.sleep(2.5)
        cluster.wait_until_sealed(cluster.send_spans([create_span(trace_id, 2, 1, "worker", "settle", is_error=True)]))
        late_range = ["--from", format_time(baseline), "--to", format_time(baseline + 10_000)]
        assert "worker" in cluster.run_command("late", *late_range)[1]
        time.sleep(baseline / 1000 + 42 - time.time())
        current, _ = send_traces(["GET /cart", "GET /orders"])
        cluster.wait_until_sealed(current)
        print("the baseline bucket's /flows has status", cluster.call_node(0, "GET", f"/api/v1/buckets/{format_time(baseline)}/flows")[0])
        arguments = ["changes", "--from", format_time(current), "--to", format_time(current + 5000),
                     "--baseline-from", format_time(baseline), "--baseline-to", format_time(baseline + 5000)]
        (changes_status, changes), (late_status, late) = cluster.run_command(*arguments), cluster.run_command("late", *late_range)
        print(changes, late, sep="\n")
        is_disclosed = lambda text: "retain" in text or "retention" in text or "expired" in text
        return (changes_status == 0 and "New flows: 2" in changes and not is_disclosed(changes)
                or late_status == 0 and "No span arrived" in late and not is_disclosed(late))


run_reproduction(reproduce)
