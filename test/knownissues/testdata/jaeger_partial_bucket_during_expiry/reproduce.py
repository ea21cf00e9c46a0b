#!/usr/bin/env python3
"""Polls the Jaeger routes for one sealed bucket while it expires. --control uses a retention of 1 hour."""
from __future__ import annotations
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *

FLOW_COUNT = 100


def poll_bucket(cluster: Cluster, start: int) -> list[str]:
    """Returns the answers with status 200 that have some, but not all, of the traces of the bucket at start."""
    paths = {"dependencies": f"/api/dependencies?endTs={start + 5000}&lookback=5000",
             "search": f"/api/traces?service=front&start={start * 1000}&end={(start + 4999) * 1000}&limit=1000"}
    counts: dict[str, list[int]] = {name: [] for name in paths}
    cluster.wait_until_sealed(start)
    while time.time() < start / 1000 + 48:
        for name, path in paths.items():
            status, _, body = cluster.call_node(0, "GET", path)
            if status == 200:
                data = json.loads(body)["data"]
                count = len(data) if name == "search" else sum(call["callCount"] for call in data)
                if counts[name][-1:] != [count]:
                    counts[name].append(count)
        time.sleep(0.05)
    print(format_time(start), counts)
    assert all(values[0] == FLOW_COUNT for values in counts.values()), counts
    return [f"{name}: {count}" for name, values in counts.items() for count in values if 0 < count < FLOW_COUNT]


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(options=["--retention=1h" if is_control else "--retention=30s"]) as cluster:
        starts = []
        for _ in range(3):
            cluster.wait_for_next_bucket()
            spans = []
            for index in range(FLOW_COUNT):
                trace_id = create_trace_id()
                spans += [create_span(trace_id, 1, 0, "front", f"operation {index}"), create_span(trace_id, 2, 1, "back", "call")]
            starts.append(cluster.get_bucket_start(cluster.send_spans(spans)))
        with ThreadPoolExecutor(len(starts)) as pool:
            return any(list(pool.map(lambda start: poll_bucket(cluster, start), starts)))


run_reproduction(reproduce_bug)
