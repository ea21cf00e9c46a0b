#!/usr/bin/env python3
"""Restarts one of four nodes while another is down, and reads its probes. --control leaves the other node running."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(4)
        if "--control" not in sys.argv:
            nodes[3].stop_process(signal.SIGKILL)
        time.sleep(5)
        nodes[2].stop_process()
        nodes[2].start_process().wait_until_ready()
        is_rolled_out = nodes[2].wait_until_ready(45, "/rolloutz", False)
        log_message("/readyz:", nodes[2].get_probe_status("/readyz"), "/rolloutz:", *nodes[2].send_request(2, "GET", "/rolloutz")[::2])
        return not is_rolled_out


run_main(run_scenario)
