#!/usr/bin/env python3
"""A node that has filled its disk budget with stored flows never deletes them. --control gives it the others' budget."""
from __future__ import annotations
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, log, run_main, wait_until

def main(is_control: bool) -> bool | None:
    with Cluster(3) as cluster:
        if not is_control:
            cluster.node_options[2]["disk_budget"] = "150MiB"
        cluster.start_nodes(); cluster.start_supervisor()
        def list_row_sizes() -> list[int]:
            return [sum(os.stat(path).st_size for path in cluster.list_files(index, "raft/pebble/*.rows")) >> 20 for index in range(3)]
        generator = cluster.start_generator("--rate=15000", "--once-only=0.5", nodes=[0, 1])
        assert wait_until(lambda: list_row_sizes()[0] > 170, 150), "n0 has under 170 MiB of rows after 150 s"
        generator.kill(); cluster.start_generator("--rate=500", nodes=[0, 1])
        log("MiB of rows:", list_row_sizes(), "status:", cluster.describe_status())
        assert "20s" in cluster.run_command(0, "config", "set", "--retention", "20s")
        time.sleep(45)
        cluster.stop_node(2, signal.SIGTERM); cluster.start_node(2); time.sleep(3)
        has_recovered = cluster.wait_for_ok(60)
        log("after the shorter retention and a restart of n2, MiB of rows:", list_row_sizes(), "status:", cluster.describe_status())
        cluster.stop_node(0); time.sleep(10)
        log("without n0, GET /buckets:", cluster.call_api(1, "/api/v1/buckets")[0], "/readyz:", cluster.call_api(1, "/readyz"))
        return not has_recovered

run_main(main)
