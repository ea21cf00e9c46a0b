#!/usr/bin/env python3
"""The monotonic clock of one follower jumps 8 days ahead. With --control, its wall clock does."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *
from clocks_process import CLOCK_MONOTONIC, CLOCK_REALTIME


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3)
        trace_ids, arrival_time = nodes[0].store_flows(50)
        nodes[0].wait_until_sealed(arrival_time)
        leader = cluster.find_leader(nodes[0])
        follower = next(node for node in nodes if node is not leader)
        follower.process.set_offset(8 * DAY, CLOCK_REALTIME if IS_CONTROL else CLOCK_MONOTONIC)
        time.sleep(30)
        status = follower.send_spans([build_span(os.urandom(16).hex(), "probe")], timeout=15)[0]
        stored_count = leader.count_stored_traces(trace_ids)
        log_message(f"{stored_count} of {len(trace_ids)} traces remain; listed buckets: {len(leader.list_buckets())}")
        log_message(f"{follower.id}: export {status}, /readyz {follower.get_probe_status('/readyz')}, reported skew",
                    follower.read_metrics()["flowdedup_clock_skew_seconds"])
        log_message(leader.describe_status())
        return stored_count < len(trace_ids)


run_main(run_scenario)
