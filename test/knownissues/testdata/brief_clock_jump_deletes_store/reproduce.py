#!/usr/bin/env python3
"""Two of three wall clocks are 8 days ahead for 2 s. With --control, only one is."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3)
        trace_ids, arrival_time = nodes[2].store_flows(50)
        nodes[2].wait_until_sealed(arrival_time)
        log_message("stored traces before:", nodes[2].count_stored_traces(trace_ids))
        for wall_offset in (8 * DAY, 0):
            for node in nodes[:1 if IS_CONTROL else 2]:
                node.set_wall_offset(wall_offset)
            time.sleep(2)
        time.sleep(15)
        stored_count = nodes[2].count_stored_traces(trace_ids)
        log_message("stored traces after:", stored_count, "cluster time error in seconds:", round(nodes[2].get_time_error()))
        log_message(nodes[2].describe_status())
        return stored_count < len(trace_ids)


run_main(run_scenario)
