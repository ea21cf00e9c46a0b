#!/usr/bin/env python3
"""Kills three nodes. n0 returns at its address, n1 with its intact disk at a new address, and n2 never.
The script then follows the runbook for a lost quorum. --control returns n1 at its old address.
--all-moved gives n0 a new address too, as in a restore on other machines."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes, acknowledged = cluster.start_nodes(3), []
        for _ in range(20):
            for node in nodes:
                trace_id = os.urandom(16).hex()
                if node.send_spans([build_span(trace_id, 1, 0, "pay-" + trace_id)])[0] == 200:
                    acknowledged.append(trace_id)
        for node in nodes:
            node.stop_process(signal.SIGKILL)
        if "--control" not in sys.argv:
            nodes[1].index = 21
        if "--all-moved" in sys.argv:
            nodes[0].index = 20
            nodes[0].seeds = nodes[1].seeds = [20, 21, 22]
        for node in nodes[:2]:
            node.start_process()
        time.sleep(10)
        unreachable = [member["id"] for member in nodes[0].read_api("/status")["nodes"] if member["state"] == "down"]
        log_message("running:", [node.id for node in nodes if node.is_running()], "| unreachable according to status:", unreachable)
        for node in nodes[:2] * 3:
            code, output = node.run_command("node", "declare-lost", "n2")
            if code == 0:
                break
            time.sleep(2)
        log_message("declare-lost n2:", code, output)
        if code != 0:
            log_message("declare-lost", *unreachable, "as status advises:", *nodes[0].run_command("node", "declare-lost", *unreachable))
        for index in (3, 4):
            cluster.add_node(f"n{index}", index, seeds=[nodes[0].index]).start_process()
        if not nodes[0].wait_until_sealed(timeout=60, is_required=False):
            log_message("no bucket is sealed within 60 s:", nodes[0].describe_status())
            return True
        missing = set(acknowledged) - {record["trace_id"] for record in nodes[0].list_records("flows")}
        log_message(f"acknowledged traces: {len(acknowledged)}, not stored: {len(missing)}, n1 is running: {nodes[1].is_running()}")
        return code != 0 or bool(missing)


run_main(run_scenario)
