#!/usr/bin/env python3
"""One flipped bit on each node, in three different blocks, destroys a shard. --control leaves the third node intact."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, flip_bit, log, run_main, wait_until

def main(is_control: bool) -> bool | None:
    with Cluster(3, shards=1) as cluster:
        cluster.start_nodes(); cluster.start_supervisor()
        buckets = cluster.store_traces(duration=30)
        expected_counts, failures = cluster.read_all_traces(0, buckets)
        assert not failures, failures
        leader = cluster.find_shard_leader()
        for offset in range(2 if is_control else 3):
            # The replicas append the same rows, so files with numbers this far apart share no block.
            path = cluster.list_row_files((leader + offset) % 3)[1 + 2 * offset]
            flip_bit(path, os.path.getsize(path) // 2); log("flipped a bit in", os.path.relpath(path, cluster.directory))
        log("status:", cluster.describe_status())
        def has_all_records() -> bool:
            counts = {}
            for bucket in buckets:
                count, failures = cluster.read_all_traces(0, [bucket])
                if failures:
                    return False
                counts |= count
            return counts == expected_counts
        is_intact = wait_until(has_all_records, 120, interval=3)
        log("quarantined stores:", [len(cluster.list_files(index, "raft/quarantine-*")) for index in range(3)])
        log(f"all {sum(expected_counts.values())} records are readable:", is_intact, "/readyz:", cluster.call_api(0, "/readyz"))
        log("status:", cluster.describe_status())
        return not is_intact

run_main(main)
