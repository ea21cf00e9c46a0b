#!/usr/bin/env python3
"""Sends the same flows in two buckets, destroys two of three disks before the second bucket is stored, and reads that bucket with
flows, changes and dump. --control restarts the two nodes with their disks."""
from __future__ import annotations
import json, os, re, shutil, signal, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main

FLOWS_PER_NODE = 5


def send_flows(nodes: Sequence[Any]) -> int:
    """Returns the arrival time of the last request."""
    for node in nodes:
        status, headers, _ = node.send_spans([build_span(os.urandom(16).hex(), 1, 0, f"pay-{node.name}-{index}") for index in range(FLOWS_PER_NODE)])
        if status != 200:
            raise HarnessError(f"a request got status {status}")
    return int(headers["flowdedup-arrival-ms"])


def run_scenario() -> bool | None:
    with Cluster(window=5, bucket=10, lookback=5) as cluster:
        nodes = cluster.start_nodes(3)
        time.sleep((1 - time.time()) % cluster.bucket)
        baseline_time = send_flows(nodes)
        time.sleep(4 * cluster.bucket)
        range_time = send_flows(nodes)
        for node in nodes[:2]:
            node.stop_process(signal.SIGKILL)
        for node in nodes[:2]:
            if "--control" not in sys.argv:
                shutil.rmtree(node.directory)
            node.start_process()
        reader = nodes[2]
        reader.declare_emptied_nodes_lost()
        reader.wait_until_sealed(range_time)
        baseline, bucket = (next(bucket for bucket in reader.list_buckets() if parse_time(bucket["end"]) > moment) for moment in (baseline_time, range_time))
        log_message(f"flows: {baseline['flow_count']} in the baseline, {bucket['flow_count']} in the range; may_have_lost_spans: {bucket['may_have_lost_spans']}")
        if "--control" not in sys.argv and bucket["flow_count"] == baseline["flow_count"]:
            raise HarnessError("the surviving node had a copy of every request")
        times = [f"--from={bucket['start']}", f"--to={bucket['end']}"]
        baseline_times = [f"--baseline-from={baseline['start']}", f"--baseline-to={baseline['end']}"]
        silent = []
        for arguments in (["buckets"], ["flows", f"--bucket={bucket['start']}"], ["changes", *times, *baseline_times],
                          ["changes", "--json", *times, *baseline_times], ["dump", f"--bucket={bucket['start']}"]):
            output = reader.require_command(*arguments)
            has_warning = re.search(r"lost|loss", output, re.I) is not None
            print(f"$ flowdedup {' '.join(arguments)}\n{output[:1200]}\nmentions a loss: {has_warning}\n")
            silent += [arguments[0]] * (not has_warning)
        log_message("commands without a warning:", silent)
        return bucket["may_have_lost_spans"] and len(silent) > 0


run_main(run_scenario)
