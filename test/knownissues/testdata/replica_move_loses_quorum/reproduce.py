#!/usr/bin/env python3
"""Drains one node of a machine with four, and kills that machine when a learner is promoted. The control kills it after the drain."""
from __future__ import annotations
import glob, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

NODE_COUNT = 12

def main(is_control: bool) -> bool | None:
    domain = {"get_zone" if "--zones" in sys.argv else "get_machine": lambda index: "abc"[index % 3]}
    with Cluster(NODE_COUNT, **domain) as cluster:
        cluster.wait_until_settled()
        count_promotions = lambda: sum(open(path).read().count("promote learner") for path in glob.glob(cluster.directory + "/n*.log"))
        previous_count = count_promotions()
        if cluster.call_node(0, 2, "POST", "/api/v1/nodes/drain", {"nodes": ["n5"]})[0] != 200:
            exit_with_harness_error("the drain was not accepted")
        if not wait_until(lambda: count_promotions() > previous_count, 30, 0.005):
            exit_with_harness_error("no learner was promoted")
        time.sleep(15 if is_control else 0.03)
        for index in range(2, NODE_COUNT, 3):
            cluster.processes[index].kill()
        time.sleep(8)
        status, arrival, _ = cluster.send_spans(0, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])
        is_sealed = status == 200 and wait_until(lambda: cluster.is_sealed(0, arrival), 130)
        print(f"request: {status}; sealed by the deadline: {is_sealed}; /buckets:", cluster.call_node(0, 2, "GET", "/api/v1/buckets")[0])
        print(cluster.run_cli(0, "status").stdout.split("Cluster time")[0])
        return not is_sealed

run_reproduction(main)
