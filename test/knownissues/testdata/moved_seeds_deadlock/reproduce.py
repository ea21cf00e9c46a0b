#!/usr/bin/env python3
"""Moves the three seeds of five nodes to new addresses, and restarts the other two with the new seeds.
--control also gives the other two new addresses."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(5)
        if nodes[0].send_spans([build_span(os.urandom(16).hex(), 1, 0, "pay")])[0] != 200:
            raise HarnessError("the span is not acknowledged")
        for node in nodes[:3]:
            node.send_signal(signal.SIGTERM)
        for node in nodes[:3]:
            node.process.wait()
            node.index, node.seeds = node.index + 20, [20, 21, 22]
        for node in nodes[:3]:
            node.start_process()
        time.sleep(3)
        for node in nodes[3:]:
            node.stop_process()
            node.index, node.seeds = node.index + 20 * ("--control" in sys.argv), [20, 21, 22]
            node.start_process()
        is_ready = wait_until(lambda: all(node.get_probe_status("/readyz") == 200 for node in nodes), 90, "readiness", False)
        log_message("running:", [node.is_running() for node in nodes], "/readyz:", [node.get_probe_status("/readyz") for node in nodes])
        log_message(nodes[0].run_command("status")[1])
        return not is_ready


run_main(run_scenario)
