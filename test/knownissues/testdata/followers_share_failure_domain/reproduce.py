#!/usr/bin/env python3
"""Cuts the link between two of four machines with 6 nodes each. The control has 3 nodes on each machine.

With --zones, one of 24 single-node machines is cut off from the other two zones instead. The control then has 4 nodes.
"""
from __future__ import annotations
import collections, concurrent.futures, os, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

def main(is_control: bool) -> bool | None:
    if "--zones" in sys.argv:
        node_count = 4 if is_control else 24
        cluster = Cluster(node_count, get_zone=lambda index: f"z{index % 3}")
        side, other_side = [3], [index for index in range(node_count) if index % 3]
    else:
        node_count = 12 if is_control else 24
        cluster = Cluster(node_count, get_machine=lambda index: f"m{index % 4}")
        side, other_side = range(2, node_count, 4), range(3, node_count, 4)
    def send_trace(index: int) -> Any:
        status, _, body = cluster.send_spans(index, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])
        return index, status, body
    with cluster, concurrent.futures.ThreadPoolExecutor(node_count) as pool:
        cluster.wait_until_settled()
        if any(status != 200 for _, status, _ in pool.map(send_trace, range(node_count))):
            exit_with_harness_error("a request failed before the partition")
        cluster.set_rules("cut", cluster.build_partition_rules(side, other_side))
        time.sleep(20)
        failures, request_counts, deadline = collections.Counter(), 0, time.time() + 40
        while time.time() < deadline:
            failures.update(result for result in pool.map(send_trace, range(node_count)) if result[1] != 200)
            request_counts += 1
            time.sleep(1)
        for (index, status, body), count in sorted(failures.items()):
            print(f"n{index}: {count} of {request_counts} requests got {status} {body[:120]}")
        print(cluster.run_cli(0, "status").stdout.split("Cluster time")[0])
        return any(count == request_counts for count in failures.values())

run_reproduction(main)
