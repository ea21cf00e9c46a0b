#!/usr/bin/env python3
"""While the checkpoint lags, both holders delete a log whose two copies are damaged in different blocks.

--control lets the checkpoint advance."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, flip_bit, log, make_rule, run_main, wait_until

def main(is_control: bool) -> bool | None:
    with Cluster(3, bucket="60s") as cluster:
        cluster.mount_fault_disk(2); cluster.start_nodes(); cluster.start_supervisor()
        wait_until(lambda: 5 < time.time() % 60 < 40, 70)
        if not is_control:
            cluster.set_rules(2, make_rule("write,create", "*/checkpoints/*"))
        # Only the first trace of the bucket is fetched, so nothing reads the later logs before their release.
        for _ in range(300):
            cluster.send_trace(0, "repeat"); time.sleep(0.02)
        names = [{os.path.basename(path) for path in cluster.list_files(index, "streams/*.log")} for index in range(3)]
        follower = max([1, 2], key=lambda index: len(names[index] & names[0]))
        name = sorted(names[0] & names[follower], key=lambda name: name.split("-")[1])[-8]
        for index, offset in ((0, 20), (follower, 2 * 4096 + 20)):
            flip_bit(f"{cluster.get_data_directory(index)}/streams/{name}", offset)
        time.sleep(40)
        marked_count = sum(bucket["may_have_lost_spans"] for bucket in cluster.list_buckets())
        log("marked buckets:", marked_count, [line for index in range(3) for line in cluster.read_log(index).splitlines() if "is lost" in line])
        return marked_count > 0

run_main(main)
