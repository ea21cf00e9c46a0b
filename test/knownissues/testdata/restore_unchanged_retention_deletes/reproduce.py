#!/usr/bin/env python3
"""Restores a backup with --retention=30d on every node, after config set had shortened the retention to 30 s.
--control restores with --retention=31d, which differs from the option of the previous start."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3, options=["--retention=30d"])
        nodes[0].require_command("config", "set", "--retention", "30s")
        for number in range(10):
            nodes[0].send_spans([build_span(os.urandom(16).hex(), 1, 0, f"pay-{number}")])
        nodes[0].wait_until_sealed()
        expected_count = len(nodes[0].list_records())
        backup = cluster.back_up_nodes(nodes)
        for node in nodes:
            node.stop_process(signal.SIGKILL)
        time.sleep(35)
        for node in nodes:
            cluster.restore_node(node, backup)
            node.options = ["--retention=31d" if "--control" in sys.argv else "--retention=30d"]
            node.start_process()
        nodes[0].wait_until_ready()
        nodes[0].require_command("status", "--wait")
        time.sleep(6)
        record_count = len(nodes[0].list_records())
        log_message(f"records at the backup: {expected_count}, after the restore: {record_count}, retention: {nodes[0].read_api('/config')['retention']}")
        return record_count < expected_count


run_main(run_scenario)
