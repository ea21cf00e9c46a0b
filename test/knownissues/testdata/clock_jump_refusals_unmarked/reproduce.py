#!/usr/bin/env python3
"""Both clocks of one follower jump 55 s ahead. With --control, only its wall clock does."""
from __future__ import annotations
from clocks_cluster import *
from clocks_traces import *


def run_scenario() -> bool:
    with Cluster(["--window=30s", "--bucket=10s"]) as cluster:
        nodes = cluster.start_nodes(5)
        leader = cluster.find_leader(nodes[0])
        faulty = next(node for node in reversed(nodes) if node is not leader)
        advance_clocks(faulty, 55)
        time.sleep(3)
        trace_id, arrival_time = send_root_span(leader)
        statuses: list[int] = []
        while 200 not in statuses and time.time() < arrival_time + 10:  # An SDK drops the batch after 10 s.
            status, _, body = faulty.send_spans([build_span(trace_id, "charge", 2, 1)])
            statuses.append(status)
            time.sleep(1)
        log_message("statuses of the child span:", statuses, body)
        record = read_sealed_record(leader, trace_id, arrival_time)
        log_message("the faulty node is running:", faulty.is_running())
        return record["span_count"] == 1 and record["new"]


run_main(run_scenario)
