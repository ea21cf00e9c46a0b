#!/usr/bin/env python3
"""The metadata leader is paused for 5.5 s while a client with a 5 s timeout exports to it. With --control, the pause lasts 12 s."""
from __future__ import annotations
from clocks_cluster import *
from clocks_traces import *


def run_scenario() -> bool:
    with Cluster(["--window=30s", "--bucket=10s"]) as cluster:
        nodes = cluster.start_nodes(5)
        paused = cluster.find_leader(nodes[0])
        healthy = next(node for node in reversed(nodes) if node is not paused)
        trace_id, arrival_time = send_root_span(healthy)
        paused.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        log_message("status of the child span:", paused.send_spans([build_span(trace_id, "charge", 2, 1)], timeout=5)[::2])
        time.sleep(7 if IS_CONTROL else 0.4)
        paused.process.send_signal(signal.SIGCONT)
        record = read_sealed_record(healthy, trace_id, arrival_time)
        log_message("a node was marked down:", any("is_down=true" in node.read_log() for node in nodes))
        return record["span_count"] == 1 and record["new"]


run_main(run_scenario)
