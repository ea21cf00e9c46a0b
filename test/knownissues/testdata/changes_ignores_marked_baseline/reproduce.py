#!/usr/bin/env python3
"""One node failure hides a baseline bucket's flows from changes. --control: no failure."""
from __future__ import annotations
import os, sys
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster(bucket=20) as cluster:
        healthy = int(cluster.get_json("/status")["leader"][1:])
        faulty = (healthy + 1) % 3

        def send_traces(names: Sequence[str]) -> Any:
            return cluster.send_spans([create_span(create_trace_id(), 1, 0, "api", name) for name in names for _ in range(100)], healthy)

        cluster.wait_for_next_bucket()
        time.sleep(10)
        send_traces(["GET /cart", "POST /pay"])
        baseline = cluster.wait_for_next_bucket()
        send_traces(["GET /cart", "POST /pay"])
        if not is_control:
            cluster.stop_node(faulty)
            time.sleep(5)
            cluster.start_node(faulty)
        time.sleep(baseline / 1000 + 17 - time.time())
        assert cluster.get_bucket_start(send_traces(["GET /cart", "POST /pay"])) == baseline
        current = cluster.wait_for_next_bucket()
        time.sleep(5)
        cluster.wait_until_sealed(send_traces(["GET /cart"]), healthy)
        print(cluster.run_command("flows", "--bucket", format_time(baseline), index=healthy)[1])
        arguments = ["changes", "--from", format_time(current), "--to", format_time(current + 20_000), "--baseline-from", format_time(baseline)]
        print(cluster.run_command(*arguments, index=healthy)[1])
        changes = json.loads(cluster.run_command(*arguments, "--json", index=healthy)[1])
        return (changes["new_count"], changes["vanished_count"]) != (0, 1)


run_reproduction(reproduce)
