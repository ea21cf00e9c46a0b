#!/usr/bin/env python3
"""One unreadable sector in a shard leader's row file fails reads, and blocks the rebuilding of another replica.

--control flips a bit at the same offset instead."""
from __future__ import annotations
import os, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, flip_bit, log, make_bad_sector, run_main, wait_until

def main(is_control: bool) -> bool | None:
    with Cluster(3, shards=1) as cluster:
        for index in range(3):
            cluster.mount_fault_disk(index)
        cluster.start_nodes(); cluster.start_supervisor()
        buckets = cluster.store_traces(duration=25)
        assert not cluster.read_all_traces(0, buckets)[1], "a bucket is unreadable before the fault"
        leader = cluster.find_shard_leader(); follower = (leader + 1) % 3
        def damage_file(path: str) -> None:
            if is_control:
                flip_bit(path, os.path.getsize(path) // 2)
            else:
                cluster.set_rules(leader, make_bad_sector(path, os.path.getsize(path) // 2))
        damage_file(cluster.list_row_files(leader)[2])
        is_readable = wait_until(lambda: not cluster.read_all_traces(follower, buckets)[1], 45)
        log("1. all buckets are readable within 45 s:", is_readable, "status:", cluster.describe_status())
        assert cluster.wait_for_ok(60), "the status is not ok before the disk replacement"
        cluster.stop_node(follower); cluster.empty_disk(follower); cluster.start_node(follower); time.sleep(5)
        is_rebuilt = cluster.wait_for_ok(60)
        log("2. an emptied follower is rebuilt within 60 s:", is_rebuilt, "status:", cluster.describe_status())
        cluster.set_rules(leader)
        assert cluster.wait_for_ok(60), "the status is not ok 60 s after the sector became readable"
        cluster.stop_node(leader, signal.SIGTERM); damage_file(cluster.list_row_files(leader)[-1]); cluster.start_node(leader)
        has_started = wait_until(lambda: cluster.call_api(leader, "/readyz")[0] == 200, 20)
        log("3. a node with damage in its newest row file starts within 20 s:", has_started)
        return not (is_readable and is_rebuilt and has_started)

run_main(main)
