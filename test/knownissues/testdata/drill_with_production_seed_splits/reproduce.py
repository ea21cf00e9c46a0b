#!/usr/bin/env python3
"""Starts a restore drill whose seeds still name one production node, while production is paused for 9 s.
Afterwards it stops the drill and checks production. --control does not pause production."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes, acknowledged = cluster.start_nodes(3), []

        def send_traces(seconds: float) -> None:
            deadline = time.time() + seconds
            while time.time() < deadline:
                for node in nodes:
                    trace_id = os.urandom(16).hex()
                    if node.send_spans([build_span(trace_id, 1, 0, "pay-" + trace_id)], timeout=2)[0] == 200:
                        acknowledged.append(trace_id)
                time.sleep(0.1)

        send_traces(4)
        backup = cluster.back_up_nodes(nodes)
        send_traces(10)
        for node in [] if "--control" in sys.argv else nodes:
            node.send_signal(signal.SIGSTOP)
        copies = [cluster.add_node(node.id, 20 + node.index, seeds=(20, 21, 2), name="copy-" + node.id) for node in nodes]
        for copy in copies:
            cluster.restore_node(copy, backup)
            copy.start_process()
        time.sleep(9)
        for node in nodes:
            node.send_signal(signal.SIGCONT)
        send_traces(20)
        log_message("exited:", [(node.name, node.read_log().splitlines()[-1][:110]) for node in nodes + copies if not node.is_running()])
        for copy in copies:
            copy.stop_process(signal.SIGKILL)
        for node in nodes:
            if not node.is_running():
                node.start_process()
        is_sealed = nodes[1].wait_until_sealed(timeout=120, is_required=False)
        log_message("production after the drill:", nodes[1].describe_status()[:600])
        if not is_sealed:
            log_message("no bucket is sealed within 120 s; running:", [node.is_running() for node in nodes])
            return True
        missing = set(acknowledged) - {record["trace_id"] for record in nodes[1].list_records("flows")}
        log_message(f"acknowledged: {len(acknowledged)}, not stored: {len(missing)},",
                    "marked buckets:", sum(bucket["may_have_lost_spans"] for bucket in nodes[1].list_buckets()))
        return bool(missing)


run_main(run_scenario)
