#!/usr/bin/env python3
"""Recovers from a lost quorum on a node that was down for over 1,024 buckets, and looks for the bucket that lost spans.
--control recovers after fewer than 1,024 buckets."""
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import IS_CONTROL, Cluster, HarnessError, log_message, parse_time, run_main, wait_until


def run_scenario() -> bool:
    with Cluster(["--window=1s", "--bucket=2s", "--lookback=2s", "--shards=2"]) as cluster:
        *lost, survivor = cluster.start_nodes(3)
        survivor.stop_process()
        time.sleep(6)
        trace_ids, arrival = lost[0].store_flows(10)
        for node in lost:
            node.stop_process(signal.SIGKILL)
        downtime_seconds = 1000 if IS_CONTROL else 3000
        survivor.set_wall_offset(downtime_seconds)
        survivor.start_process()
        wait_until(lambda: survivor.run_command("node", "declare-lost", "n0", "n1")[0] == 0, 60, "declare-lost")
        for index in (3, 4):
            node = cluster.add_node(f"n{index}", index, seeds=(2, 3, 4))
            node.set_wall_offset(downtime_seconds)
            node.start_process()
        survivor.require_command("status", "--wait")
        if survivor.count_stored_traces(trace_ids):
            raise HarnessError("the spans were not lost")
        buckets = wait_until(survivor.list_buckets, 30, "the bucket list")
        marks = [bucket["may_have_lost_spans"] for bucket in buckets if parse_time(bucket["start"]) <= arrival < parse_time(bucket["end"])]
        log_message(f"{len(buckets)} buckets are listed; may_have_lost_spans of the bucket that lost 10 flows: {marks}")
        log_message(survivor.require_command("buckets")[:1200], survivor.describe_status())
        return marks != [True]


run_main(run_scenario)
