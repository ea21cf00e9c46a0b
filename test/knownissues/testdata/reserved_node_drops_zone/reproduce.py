#!/usr/bin/env python3
"""Kills one of two large machines in a cluster of 49 nodes whose third machine has one node. The control has 47 nodes."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

def main(is_control: bool) -> bool | None:
    node_count, has_zones = 47 if is_control else 49, "--zones" in sys.argv
    get_domain = lambda index: "c" if index == 2 else "ab"[index % 2]
    with Cluster(node_count, **{"get_zone" if has_zones else "get_machine": get_domain}) as cluster:
        cluster.wait_until_settled()
        print(cluster.run_cli(0, "status").stdout.splitlines()[0])
        print("replicas on n2:", [node for node in cluster.run_cli(0, "node", "list").stdout.splitlines() if node.startswith(("n2 ", "NODE", "ID"))])
        for index in range(node_count):
            if get_domain(index) == "b":
                cluster.kill_node(index)
        time.sleep(10)
        status, arrival, _ = cluster.send_spans(0, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])
        if status != 200:
            exit_with_harness_error(f"the request got {status}")
        is_sealed = wait_until(lambda: cluster.is_sealed(0, arrival), 130)
        print("sealed by the deadline:", is_sealed, "; /buckets:", cluster.call_node(0, 2, "GET", "/api/v1/buckets")[0],
              "; a new request:", cluster.send_spans(0, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])[0])
        print(cluster.run_cli(0, "status").stdout[:1500])
        return not is_sealed

run_reproduction(main)
