#!/usr/bin/env python3
"""Backs up n0 to n2, replaces n2 with n3, deletes the records with a mistaken retention, and restores the backup.
n3 starts with its directory, just before the restored nodes. --control empties that directory."""
from __future__ import annotations
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, Node, build_span, log_message, run_main, wait_until

FLOW_COUNT = 64


def store_flows(node: Node, prefix: str) -> list[str]:
    trace_ids = [os.urandom(16).hex() for _ in range(FLOW_COUNT)]
    spans = [build_span(trace_id, 1, 0, f"{prefix}-{trace_id}") for trace_id in trace_ids]
    wait_until(lambda: node.send_spans(spans)[0] == 200, 30, "an acknowledgement")
    node.wait_until_sealed()
    if count_stored_traces(node, trace_ids) != FLOW_COUNT:
        raise HarnessError(f"not all flows with prefix {prefix} are stored")
    return trace_ids


def count_stored_traces(node: Node, trace_ids: list[str]) -> int:
    def read_status(trace_id: str) -> int | None:
        status = node.send_request(2, "GET", f"/api/v1/traces/{trace_id}")[0]
        return status if status in (200, 404) else None
    return sum(wait_until(lambda: read_status(trace_id), 60, f"trace {trace_id}") == 200 for trace_id in trace_ids)


def run_scenario() -> bool:
    with Cluster(window=1, bucket=2, lookback=2) as cluster:
        nodes = cluster.start_nodes(3)
        trace_ids = store_flows(nodes[0], "backup")
        backup = cluster.back_up_nodes(nodes)
        added = cluster.add_node("n3", 3).start_process()
        added.wait_until_ready()
        nodes[0].require_command("node", "drain", "n2")
        nodes[0].require_command("node", "remove", "n2")
        nodes[0].require_command("config", "set", "--retention", "10s")
        wait_until(lambda: count_stored_traces(nodes[0], trace_ids) == 0, 60, "expiry")
        for node in [added, *nodes]:
            node.stop_process()
        for node in nodes:
            cluster.restore_node(node, backup)
        if "--control" in sys.argv:
            shutil.rmtree(added.directory)
        for node in [added, *nodes]:
            node.start_process()
            time.sleep(2)
        # A service manager restarts a node unless its exit status is 3.
        for _ in range(6):
            time.sleep(5)
            for node in cluster.nodes:
                if node.process.poll() not in (None, 3):
                    log_message(node.id, node.read_log().splitlines()[-1])
                    node.start_process()
        statuses = [nodes[0].send_request(2, "GET", f"/api/v1/traces/{trace_id}", timeout=3)[0] for trace_id in trace_ids[:10]]
        log_message(f"statuses of 10 traces of the backup: {statuses};", nodes[0].describe_status())
        return set(statuses) != {200} or not nodes[2].is_running()


run_main(run_scenario)
