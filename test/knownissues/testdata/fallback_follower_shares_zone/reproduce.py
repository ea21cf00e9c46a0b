#!/usr/bin/env python3
"""Cuts n0 off from four of the five nodes of the other zone, and looks for its acknowledged requests on the disks.

The control cuts it off from two of them."""
import glob, os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from scale_cluster import Cluster, run_reproduction, wait_until

# n1 is in the metadata group, so n0 always has a detour to the leader.
ZONES = "aabbbbb"
OTHER_ZONE_NODES = [index for index, zone in enumerate(ZONES) if zone == "b"]

def list_logs(cluster: Cluster, index: int) -> set[str]:
    return {path for path in glob.glob(cluster.get_data_directory(index) + "/streams/**/*.log", recursive=True) if os.path.getsize(path)}

def find_holders(cluster: Cluster) -> list[int]:
    """Sends the only request of its epoch to n0, and returns the nodes that have a new log after the acknowledgement."""
    previous_logs = [list_logs(cluster, index) for index in range(len(ZONES))]
    if cluster.send_spans(0, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])[0] != 200:
        return []
    return [index for index in range(len(ZONES)) if list_logs(cluster, index) - previous_logs[index]]

def main(is_control: bool) -> bool:
    with Cluster(len(ZONES), get_zone=lambda index: ZONES[index], lookback=300) as cluster:
        cluster.wait_until_settled()
        # n0 prefers four nodes of zone b, so one of these rounds cuts off exactly those.
        for reachable in OTHER_ZONE_NODES:
            unreachable = [index for index in OTHER_ZONE_NODES if index != reachable][:2 if is_control else 4]
            cluster.set_rules("cut", cluster.build_partition_rules([0], unreachable, "reject with tcp reset"))
            time.sleep(8)
            holders = wait_until(lambda: find_holders(cluster), 30, 1.5)
            assert holders, "n0 acknowledged no request in 30 s"
            print(f"n0 reaches n{reachable} in zone b; the request is on", [f"n{index} ({ZONES[index]})" for index in holders], flush=True)
            if {ZONES[index] for index in holders} == {"a"}:
                time.sleep(20)
                holders = find_holders(cluster)
                print("20 s later:", [f"n{index} ({ZONES[index]})" for index in holders])
                return {ZONES[index] for index in holders} == {"a"}
        return False

run_reproduction(main)
