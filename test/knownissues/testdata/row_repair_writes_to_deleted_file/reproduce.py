#!/usr/bin/env python3
"""Deletes a running node's newest file of stored traces, waits for its repair and for OK, and empties the other Raft stores.

--control flips a bit in that file instead."""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, flip_bit, log, run_main, wait_until

def main(is_control: bool) -> bool:
    with Cluster(3, shards=1) as cluster:
        cluster.start_nodes()
        for number in range(20):
            cluster.send_trace(0, f"flow-{number}")
        assert cluster.wait_for_sealing(60)
        buckets = [bucket for bucket in cluster.list_buckets() if bucket["trace_count"]]
        expected = cluster.read_all_traces(0, buckets)
        path = cluster.list_row_files(1)[-1]
        if is_control:
            flip_bit(path, os.path.getsize(path) - 1)
        else:
            os.remove(path)
        assert wait_until(lambda: "restoring a damaged block" in cluster.read_log(1), 90), "the scrub found no damage"
        time.sleep(5)
        assert cluster.wait_for_ok(60)
        log("after the repair:", cluster.describe_status(), "row file count of n1:", len(cluster.list_row_files(1)))
        for index in (0, 2):
            cluster.stop_node(index)
        for index in (0, 2):
            shutil.rmtree(cluster.get_data_directory(index) + "/raft")
            cluster.start_node(index)
        time.sleep(3)
        assert cluster.wait_for_ok(60)
        actual = cluster.read_all_traces(0, buckets)
        log("expected", expected, "actual", actual, cluster.describe_status())
        return actual != expected

run_main(main)
