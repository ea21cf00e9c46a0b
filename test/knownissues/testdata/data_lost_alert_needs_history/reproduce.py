#!/usr/bin/env python3
"""All nodes are off for 2 hours, and two never return. With --control, the outage lasts only seconds.

The wall clocks of the nodes and of Prometheus are advanced together instead of waiting.
"""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *
from clocks_prometheus import Prometheus


def run_scenario() -> bool | None:
    # The control starts an hour before the loss, so that the alert finds samples at its offset.
    history_seconds = 3600 if IS_CONTROL else 7200
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3, wall_offsets={index: -history_seconds for index in range(3)})
        prometheus = Prometheus(cluster, {"flowdedup": nodes}, wall_offset=-history_seconds)
        time.sleep(15)
        for node in nodes:
            node.store_flows(50)
        for node in nodes:
            node.process.kill()
            node.process.wait()
        prometheus.process.terminate()
        prometheus.process.wait()
        nodes[0].set_wall_offset(0)
        nodes[0].start_process()
        prometheus = Prometheus(cluster, {"flowdedup": nodes})
        wait_until(lambda: nodes[0].run_command("node", "declare-lost", "n1", "n2")[0] == 0, 60, "declare-lost")
        wait_until(lambda: prometheus.run_query("flowdedup_cluster_lost_ranges > 0"), 60, "a lost range in Prometheus")
        time.sleep(30)
        log_message(nodes[0].describe_status())
        log_message("firing:", prometheus.list_alerts())
        return "FlowdedupDataLost" not in prometheus.list_alerts()


run_main(run_scenario)
