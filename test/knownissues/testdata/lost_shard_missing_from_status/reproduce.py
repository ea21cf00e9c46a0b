#!/usr/bin/env python3
"""Destroys the three disks of a shard, restarts one of its nodes and declares two lost. The control declares all three lost."""
from __future__ import annotations
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import *

# From 48 members on, the shard shares no node with the metadata group on n0 to n2.
NODE_COUNT, FLOW_COUNT = 48, 100

def main(is_control: bool) -> bool | None:
    with Cluster(NODE_COUNT, options=["--shards=1", "--partitions=64"]) as cluster:
        cluster.wait_until_settled()
        trace_ids = [os.urandom(16).hex() for _ in range(FLOW_COUNT)]
        status, arrival, _ = cluster.send_spans(0, [(trace_id, 1, 0, "checkout", f"flow-{trace_id}", []) for trace_id in trace_ids])
        if status != 200 or not wait_until(lambda: cluster.is_sealed(0, arrival + 60000), 100):
            exit_with_harness_error("the request was not saved and sealed")
        get_bucket = lambda: next((bucket for bucket in cluster.list_buckets(0) if parse_time(bucket["start"]) <= arrival < parse_time(bucket["end"])), None)
        print("before:", get_bucket())
        holders = [int(node["id"][1:]) for node in cluster.read_api(0, "/status")["nodes"] if node["replica_count"] and int(node["id"][1:]) > 2]
        if len(holders) != 3 or get_bucket()["flow_count"] != FLOW_COUNT:
            exit_with_harness_error(f"unexpected holders {holders} or flow count")
        for index in holders:
            cluster.kill_node(index)
        for index in holders:
            shutil.rmtree(cluster.get_data_directory(index))
        if not is_control:
            cluster.start_node(holders.pop())
        time.sleep(8)
        result = cluster.run_cli(0, "node", "declare-lost", *[f"n{index}" for index in holders])
        print("declare-lost:", result.returncode, result.stderr)
        if not wait_until(lambda: cluster.get_health(0) == "ok" and get_bucket(), 60):
            exit_with_harness_error("the cluster did not recover")
        print(cluster.run_cli(0, "status").stdout.split("Cluster time")[0])
        bucket = get_bucket()
        print("after:", bucket, "; the first trace:", cluster.call_node(0, 2, "GET", f"/api/v1/traces/{trace_ids[0]}")[0])
        metrics = cluster.call_node(0, 2, "GET", "/metrics")[2].decode().splitlines()
        (lost_range_count,) = [float(line.split()[1]) for line in metrics if line.startswith("flowdedup_cluster_lost_ranges ")]
        print("flowdedup_cluster_lost_ranges:", lost_range_count)
        return bucket["flow_count"] < FLOW_COUNT and lost_range_count == 0

run_reproduction(main)
