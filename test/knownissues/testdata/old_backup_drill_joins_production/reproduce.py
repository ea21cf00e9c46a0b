#!/usr/bin/env python3
"""Runs a restore drill, with new addresses and seeds, from a backup that the first release wrote on five nodes.
Production has been upgraded since, and its node n3 is stopped for maintenance while the drill starts.
--running keeps n3 running. --control takes the backup after the upgrade."""
from __future__ import annotations
import os, shutil, signal, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def list_addresses(node: Any) -> dict[str, str]:
    return {member["id"]: member["peer_address"].split(":")[0] for member in (node.read_api("/status") or {}).get("nodes", [])}


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(5, binary=os.environ["FLOWDEDUP_OLD"])
        backup = cluster.back_up_nodes(nodes)
        for node in nodes:
            node.stop_process()
            node.binary = os.environ["FLOWDEDUP"]
            node.start_process().wait_until_ready()
            node.require_command("status", "--wait")
        if "--control" in sys.argv:
            backup = cluster.back_up_nodes(nodes)
        if "--running" not in sys.argv:
            nodes[3].stop_process()
        copies = [cluster.add_node(node.id, 20 + node.index, seeds=(20, 21, 22), name="copy-" + node.id) for node in nodes]
        for copy in copies:
            cluster.restore_node(copy, backup)
            copy.start_process()
        is_drill_ready = wait_until(lambda: all(copy.get_probe_status("/readyz") == 200 for copy in copies), 30, "the drill", False)
        log_message("drill ready:", bool(is_drill_ready), "members of production:", list_addresses(nodes[0]))
        for copy in copies:
            if not copy.is_running():
                log_message(copy.name, "has exited:", copy.read_log().splitlines()[-1])
        trace_id = os.urandom(16).hex()
        log_message("response of the drill's n3 to a test span:", copies[3].send_spans([build_span(trace_id, 1, 0, "drill-test")])[0])
        nodes[0].wait_until_sealed(time.time() * 1000 + 1000)
        is_in_production = nodes[0].read_api("/traces/" + trace_id) is not None
        log_message("production has stored the drill's test span:", is_in_production)
        if not nodes[3].is_running():
            nodes[3].start_process()
            time.sleep(5)
            log_message("production's n3 runs after its restart:", nodes[3].is_running(), "|", nodes[3].read_log().splitlines()[-1])
        return is_in_production or not is_drill_ready


run_main(run_scenario)
