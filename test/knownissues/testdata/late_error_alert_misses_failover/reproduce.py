#!/usr/bin/env python3
"""No series increases for a late error during a failover. --control: no failure."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
import re

SCRAPE_INTERVAL = 15


def scrape_counters(cluster: Cluster, name: str) -> Any:
    """Returns the value of each series, by (node index, shard)."""
    return {(index, shard): float(value) for index in range(3) for shard, value in re.findall(
        rf'^flowdedup_registry_{name}{{shard="(\d+)"}} (\S+)$', cluster.call_node(index, "GET", "/metrics")[2].decode(), re.MULTILINE)}


def reproduce(is_control: bool) -> bool | None:
    with Cluster(lookback=120) as cluster:
        time.sleep(15)
        trace_id = create_trace_id()
        cluster.wait_until_sealed(cluster.send_spans([create_span(trace_id, 1, 0, "api", "POST /pay")]))
        # A late span without an error identifies the shard that counts this trace's late spans, and its leader.
        cluster.send_spans([create_span(trace_id, 2, 1, "worker", "reserve")])
        (leader, _), = wait_until(lambda: [key for key, value in scrape_counters(cluster, "late_spans_total").items() if value], 30, "count")
        healthy = (leader + 1) % 3
        scrapes = [scrape_counters(cluster, "late_errors_total")]
        cluster.send_spans([create_span(trace_id, 3, 1, "worker", "settle", is_error=True)], healthy)
        if not is_control:
            cluster.stop_node(leader)
        for _ in range(3):
            time.sleep(SCRAPE_INTERVAL)
            scrapes.append(scrape_counters(cluster, "late_errors_total"))
        assert cluster.get_json("/stats", healthy)["spans_late_with_error"] == 1
        series = {key: [scrape.get(key) for scrape in scrapes] for key in set().union(*scrapes)}
        print("nonzero series by (node, shard):", {key: values for key, values in series.items() if any(values)})
        samples = [[value for value in values if value is not None] for values in series.values()]
        increase = sum(values[-1] - values[0] for values in samples)
        print(f"spans_late_with_error is 1; the sum of the series' increases is {increase}")
        return increase == 0


run_reproduction(reproduce)
