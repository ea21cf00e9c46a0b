#!/usr/bin/env python3
"""Two of five nodes fail. n3 returns with an empty disk at the previous address of n4, and 10 s later n4 returns with its intact
disk at another address. --control gives n3 an unused address."""
from __future__ import annotations
import os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool | None:
    with Cluster(window=10, bucket=5, lookback=10) as cluster:
        nodes, acknowledged = cluster.start_nodes(5), []
        # After a restart, n3 opens its stream with its preferred follower, which is n4.
        nodes[3].stop_process()
        nodes[3].start_process().wait_until_ready()
        nodes[0].require_command("status", "--wait")
        for _ in range(20):
            trace_id = os.urandom(16).hex()
            if nodes[3].send_spans([build_span(trace_id, 1, 0, "pay-" + trace_id)])[0] == 200:
                acknowledged.append(trace_id)
        time.sleep(2)
        nodes[4].stop_process()
        time.sleep(1)
        nodes[3].stop_process(signal.SIGKILL)
        shutil.rmtree(nodes[3].directory)
        nodes[3].index, nodes[4].index = 23 if "--control" in sys.argv else 4, 24
        nodes[3].start_process()
        time.sleep(10)
        nodes[4].start_process()
        nodes[0].wait_until_sealed()
        missing = set(acknowledged) - {record["trace_id"] for record in nodes[0].list_records("flows")}
        log_message(f"acknowledged traces: {len(acknowledged)}, not stored: {len(missing)},",
                    "marked buckets:", sum(bucket["may_have_lost_spans"] for bucket in nodes[0].list_buckets()))
        log_message([line for line in nodes[3].read_log().splitlines() if "level=ERROR" in line][:2])
        return bool(missing)


run_main(run_scenario)
