#!/usr/bin/env python3
"""Truncated checkpoint files count as a complete copy, so one disk replacement marks every recent bucket as lossy.

--control omits the truncation. --unreadable makes the same bytes return EIO instead, which stops all decisions."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, log, make_rule, run_main

def main(is_control: bool) -> bool | None:
    with Cluster(3, window="4s", bucket="10s", lookback="20s") as cluster:
        cluster.mount_fault_disk(1); cluster.start_nodes(); cluster.start_supervisor()
        cluster.start_generator("--rate=3000"); time.sleep(50)
        paths = [] if is_control else sorted(cluster.list_files(1, "checkpoints/*.pack"), key=os.path.getmtime)[-12:-8]
        if "--unreadable" in sys.argv:
            cluster.set_rules(1, *(make_rule("read", "*/" + os.path.basename(path), start=os.path.getsize(path) // 2) for path in paths))
        else:
            for path in paths:
                os.truncate(path, os.path.getsize(path) // 2)
        time.sleep(5)
        assert cluster.get_health() == "ok" or not is_control, "the status is not ok without a fault"
        was_ok = cluster.get_health() == "ok"
        log(f"5 s after damaging {len(paths)} packs on n1, status:", cluster.describe_status(), "/rolloutz:", cluster.call_api(1, "/rolloutz"))
        fault_time = time.time()
        cluster.stop_node(2); cluster.empty_disk(2); time.sleep(6); cluster.start_node(2)
        is_sealed = cluster.wait_for_sealing(150, fault_time + 10)
        marked_count = sum(bucket["may_have_lost_spans"] for bucket in cluster.list_buckets())
        log("sealing continues:", is_sealed, "marked buckets:", marked_count, "status:", cluster.describe_status())
        return was_ok and (marked_count > 0 or not is_sealed)

run_main(main)
