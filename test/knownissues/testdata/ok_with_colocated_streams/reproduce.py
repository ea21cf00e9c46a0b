#!/usr/bin/env python3
"""Grows a cluster from one machine to three, and destroys the first machine after `status --wait`.

--zones grows from one zone to three instead. --control sends the traces after the growth."""
import os, shutil, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import Cluster, run_reproduction, wait_until

DOMAINS, FLOW_COUNT = "aaabbc", 30

def send_flows(cluster: Cluster) -> int:
    """Returns the last arrival time in milliseconds."""
    for number in range(FLOW_COUNT):
        status, arrival, body = cluster.send_spans(number % 3, [(os.urandom(16).hex(), 1, 0, "checkout", f"flow-{number}", [])])
        assert status == 200, (status, body)
    return arrival

def main(is_control: bool) -> bool:
    domain = {"get_zone" if "--zones" in sys.argv else "get_machine": lambda index: DOMAINS[index]}
    with Cluster(3, window=30, lookback=300, **domain) as cluster:
        cluster.wait_until_settled()
        arrival = 0 if is_control else send_flows(cluster)
        start_time = time.time()
        for index in range(3, 6):
            cluster.start_node(index)
        assert wait_until(lambda: all(cluster.is_ready(index) for index in range(3, 6)), 30)
        cluster.wait_until_settled()
        print(f"status is OK {time.time() - start_time:.0f} s after the growth began")
        if is_control:
            time.sleep(3)
            arrival = send_flows(cluster)
        for index in range(3):
            cluster.kill_node(index)
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
        time.sleep(5)
        result = cluster.run_cli(3, "node", "declare-lost", "n0", "n1", "n2")
        assert result.returncode == 0, result.stdout + result.stderr
        assert wait_until(lambda: cluster.is_sealed(3, arrival), 120), cluster.run_cli(3, "status").stdout
        buckets = cluster.list_buckets(3)
        record_count = sum(len(cluster.read_api(3, f"/buckets/{bucket['start']}/representatives", True)) for bucket in buckets)
        marked_count = sum(bucket.get("may_have_lost_spans", False) for bucket in buckets)
        print(f"{record_count} of {FLOW_COUNT} acknowledged flows are stored; {marked_count} buckets have may_have_lost_spans")
        return record_count < FLOW_COUNT

run_reproduction(main)
