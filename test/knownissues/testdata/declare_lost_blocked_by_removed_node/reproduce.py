#!/usr/bin/env python3
"""Grows a cluster to five nodes, drains and removes n1, and later declares n2, n3 and n4 lost. --control keeps n1."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3)
        for index in (3, 4):
            time.sleep(5)
            nodes.append(cluster.add_node(f"n{index}", index).start_process())
            nodes[-1].wait_until_ready()
            time.sleep(5)
            nodes[0].require_command("status", "--wait", timeout=100)
        if "--control" not in sys.argv:
            nodes[0].require_command("node", "drain", "n1", timeout=100)
            nodes[0].require_command("node", "remove", "n1")
        nodes[0].require_command("status", "--wait", timeout=100)
        time.sleep(5)
        for node in nodes[2:]:
            node.stop_process(signal.SIGKILL)
        for _ in range(5):
            time.sleep(4)
            code, output = nodes[0].run_command("node", "declare-lost", "n2", "n3", "n4")
            log_message("declare-lost n2 n3 n4:", code, output.splitlines()[0])
            if code == 0:
                return False
        log_message(nodes[0].describe_status()[:400])
        return True


run_main(run_scenario)
