#!/usr/bin/env python3
"""Three nodes start with wall clocks 90 days behind, which are then corrected. With --control, they are stopped meanwhile."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *


def run_scenario() -> bool | None:
    with Cluster(settings=()) as cluster:
        nodes = cluster.start_nodes(3, wall_offsets={index: -90 * DAY for index in range(3)})
        nodes[0].store_flows(10)
        for node in nodes:
            if IS_CONTROL:
                node.process.kill()
                node.process.wait()
        for node in nodes:
            node.set_wall_offset(0)
            if IS_CONTROL:
                node.start_process()
        wait_until(lambda: abs(nodes[0].get_time_error()) < 5, 30, "correct cluster time")
        time.sleep(10)
        first_lag, start_time = nodes[0].read_api("/status")["decision_lag_seconds"], time.time()
        is_accepting = wait_until(lambda: nodes[0].send_spans([build_span(os.urandom(16).hex(), "probe")])[0] == 200, 150, "", False)
        log_message(nodes[0].describe_status())
        if not is_accepting:
            lag = nodes[0].read_api("/status")["decision_lag_seconds"]
            rate = (first_lag - lag) / (time.time() - start_time)
            log_message(f"no request accepted for 150 s; lag falls by {rate:.0f} s a second; remaining: {lag / max(rate, 1) / 60:.0f} minutes")
        return not is_accepting


run_main(run_scenario)
