#!/usr/bin/env python3
"""Restarts one of three machines after 30 s, waits for status OK and stops the next. The control waits 60 s more first.

--zones uses zones instead of machines.
"""
from __future__ import annotations
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

NODE_COUNT, SHARD_COUNT = int(os.environ.get("NODE_COUNT", 24)), int(os.environ.get("SHARD_COUNT", 64))

def main(is_control: bool) -> bool | None:
    domain = {"get_zone" if "--zones" in sys.argv else "get_machine": lambda index: "abc"[index % 3]}
    with Cluster(NODE_COUNT, options=[f"--shards={SHARD_COUNT}"], **domain) as cluster:
        def stop_domain(number: int) -> None:
            for index in range(number, NODE_COUNT, 3):
                cluster.processes[index].send_signal(signal.SIGTERM)
            for index in range(number, NODE_COUNT, 3):
                cluster.processes[index].wait()
        def print_replica_counts() -> None:
            nodes = cluster.read_api(0, "/status")["nodes"]
            print("replicas on a, b and c:", [sum(node["replica_count"] for node in nodes if int(node["id"][1:]) % 3 == number) for number in range(3)])
        cluster.wait_until_settled()
        print_replica_counts()
        stop_domain(2)
        time.sleep(30)
        for index in range(2, NODE_COUNT, 3):
            cluster.start_node(index)
        time.sleep(60 * is_control)
        if not wait_until(lambda: cluster.run_cli(0, "status", "--wait").returncode == 0, 60, 1):
            exit_with_harness_error("status is not OK after 60 s")
        print("status is OK")
        print_replica_counts()
        stop_domain(1)
        time.sleep(8)
        status, arrival, _ = cluster.send_spans(0, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])
        is_sealed = status == 200 and wait_until(lambda: cluster.is_sealed(0, arrival), 130)
        print(f"request: {status}; sealed by the deadline: {is_sealed}; /buckets:", cluster.call_node(0, 2, "GET", "/api/v1/buckets")[0])
        print(cluster.run_cli(0, "status").stdout.split("Cluster time")[0])
        return not is_sealed

run_reproduction(main)
