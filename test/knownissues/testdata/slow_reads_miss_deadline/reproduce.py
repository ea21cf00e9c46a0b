#!/usr/bin/env python3
"""One disk with 250 ms for each read and fsync makes the whole cluster refuse spans and miss the deadline.

--control keeps the FUSE mount without the delay."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, log, make_rule, parse_time, run_main

def main(is_control: bool) -> bool | None:
    with Cluster(3, window="30s", bucket="20s", lookback="5m") as cluster:
        cluster.mount_fault_disk(1); cluster.start_nodes(); cluster.start_supervisor()
        cluster.start_generator("--rate=3000"); time.sleep(15)
        if not is_control:
            cluster.set_rules(1, make_rule("read,sync,directory", error=0, delay_ms=250))
        deadline, max_delay, has_refused = time.time() + 250, 0, False
        while time.time() < deadline and max_delay < 130:
            time.sleep(10)
            ends = [parse_time(bucket["end"]) for bucket in cluster.list_buckets(0) if bucket["state"] != "sealed"]
            max_delay = max(max_delay, time.time() - min(ends, default=time.time()))
            has_refused |= cluster.call_api(0, "/readyz")[0] != 200
            node = (cluster.read_json("/status", 0) or {"nodes": [{}, {}]})["nodes"][1]
            log(f"longest sealing delay {max_delay:.0f} s; n0 has refused: {has_refused}; n1:", *(f"{key}={node.get(key)}" for key in ("state", "partition_count", "leader_count")))
        log("status:", cluster.describe_status(0))
        return max_delay > 120

run_main(main)
