#!/usr/bin/env python3
"""Replaces six disks one at a time, each after `status --wait`. The control waits 4 s before each `status --wait`."""
from __future__ import annotations
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

NODE_COUNT, REPLACED_NODES = 20, range(3, 9)

def main(is_control: bool) -> bool | None:
    with Cluster(NODE_COUNT) as cluster:
        cluster.wait_until_settled()
        acknowledged_ids, last_arrival = set(), 0
        for index in REPLACED_NODES:
            trace_ids = [os.urandom(16).hex() for _ in range(20)]
            status, arrival, _ = cluster.send_spans(index, [(trace_id, 1, 0, "checkout", f"flow-{trace_id}", []) for trace_id in trace_ids])
            if status == 200:
                acknowledged_ids.update(trace_ids)
                last_arrival = arrival
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_node(index)
            start = time.time()
            time.sleep(4 * is_control)
            result = cluster.run_cli(0, "status", "--wait")
            if result.returncode != 0:
                exit_with_harness_error(result.stderr)
            print(f"n{index}: {time.time() - start:.2f} s after its disk was replaced: {result.stdout.splitlines()[0]}", flush=True)
        if not wait_until(lambda: cluster.is_sealed(0, last_arrival), 130):
            exit_with_harness_error("the last bucket was not sealed")
        buckets = cluster.list_buckets(0)
        stored_ids = {record["trace_id"] for bucket in buckets for record in cluster.read_api(0, f"/buckets/{bucket['start']}/flows", True)}
        lost_count = len(acknowledged_ids - stored_ids)
        print(f"{lost_count} of {len(acknowledged_ids)} acknowledged unique flows have no representative;",
              f"{sum(bucket['may_have_lost_spans'] for bucket in buckets)} of {len(buckets)} buckets have may_have_lost_spans")
        return lost_count > 0

run_reproduction(main)
