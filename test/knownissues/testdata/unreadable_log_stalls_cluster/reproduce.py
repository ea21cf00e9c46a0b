#!/usr/bin/env python3
"""An unreadable sector in a stream log stops all decisions once the other holder's disk is replaced.

--control flips a bit at the same offset instead."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, flip_bit, log, make_bad_sector, run_main

def main(is_control: bool) -> bool | None:
    with Cluster(3, window="20s", bucket="10s", lookback="30s") as cluster:
        cluster.mount_fault_disk(1); cluster.start_nodes(); cluster.start_supervisor()
        cluster.start_generator("--rate=2000"); time.sleep(12)
        names = [{os.path.basename(path) for path in cluster.list_files(index, "streams/*.log")} for index in range(3)]
        other_holder = max([0, 2], key=lambda index: len(names[index] & names[1]))
        name = sorted(names[1] & names[other_holder], key=lambda name: name.split("-")[1])[-3]
        path = f"{cluster.get_data_directory(1)}/streams/{name}"
        if is_control:
            flip_bit(path, 100)
        else:
            cluster.set_rules(1, make_bad_sector(path, 100))
        log(f"damaged {name} on n1; the other holder is n{other_holder}; status:", cluster.describe_status())
        fault_time = time.time()
        cluster.stop_node(other_holder); cluster.empty_disk(other_holder); cluster.start_node(other_holder)
        is_sealed = cluster.wait_for_sealing(150, fault_time)
        log("the bucket of the fault is sealed within 150 s:", is_sealed, "/readyz:", cluster.call_api(0, "/readyz"))
        log("marked buckets:", sum(bucket["may_have_lost_spans"] for bucket in cluster.list_buckets()))
        log("log lines that name the read error:", sum(cluster.read_log(index).count("input/output error") for index in range(3)))
        log("status:", cluster.describe_status())
        return not is_sealed

run_main(main)
