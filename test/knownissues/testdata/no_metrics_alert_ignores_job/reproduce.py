#!/usr/bin/env python3
"""Two clusters have one Prometheus job each, and every node of one is killed. --control scrapes only that cluster."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *
from clocks_prometheus import Prometheus


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        production = cluster.start_nodes(3)
        staging = [cluster.add_node(f"s{index}", index, seeds=(3, 4, 5)).start_process() for index in (3, 4, 5)]
        for node in staging:
            node.wait_until_ready()
        prometheus = Prometheus(cluster, {"production": production} if IS_CONTROL else {"production": production, "staging": staging})
        time.sleep(20)
        for node in production:
            node.process.kill()
        time.sleep(160)
        log_message("firing:", prometheus.list_alerts(), "pending:", prometheus.list_alerts("pending"))
        return not prometheus.list_alerts()


run_main(run_scenario)
