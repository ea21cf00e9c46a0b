#!/usr/bin/env python3
"""Sets the retention twice while one node cannot reach the metadata leader, and then ends the partition.
--control omits the partition. Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
CALLER, OTHER, is_control = 4, 3, "--control" in sys.argv
def get_retention() -> str:
    return cluster.read_api(OTHER, "/config")["retention"]
def set_retention(index: int, retention: str) -> None:
    status, _, body = cluster.call_node(index, 2, "PATCH", "/api/v1/config", {"retention": retention}, 20)
    if status != 200:
        exit_with_harness_error(f"PATCH on n{index} got status {status}: {body}")
with Cluster(5, window=10, bucket=20, lookback=10) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok", 60):
        exit_with_harness_error("health is not ok after 60 s")
    trace_id = os.urandom(16).hex()
    cluster.send_spans(OTHER, [(trace_id, 1, 0, "checkout", "pay", [])])
    for attempt in range(1, 4):
        leader = int(cluster.read_api(OTHER, "/status")["leader"][1:])
        if not is_control:
            cluster.set_rules("outgoing", cluster.build_packet_rules(CALLER, leader) + cluster.build_packet_rules(leader, CALLER))
            cluster.set_rules("incoming", cluster.build_packet_rules(leader, CALLER))
        set_retention(CALLER, "60s")
        set_retention(OTHER, "720h")
        acknowledged = get_retention()
        # One direction recovers first. On loopback that stands for the round trip between the retransmitted request and the FIN.
        cluster.set_rules("outgoing", [])
        time.sleep(4)
        cluster.set_rules("incoming", [])
        time.sleep(4)
        observed = get_retention()
        print(f"attempt {attempt}: retention after both acknowledgements: {acknowledged}, after the partition: {observed}", flush=True)
        if observed != acknowledged:
            break
    is_readable = lambda: cluster.call_node(OTHER, 2, "GET", "/api/v1/traces/" + trace_id)[0] == 200
    if not wait_until(is_readable, 40):
        exit_with_harness_error("the trace is not stored after 40 s")
    is_deleted = wait_until(lambda: cluster.call_node(OTHER, 2, "GET", "/api/v1/traces/" + trace_id)[0] == 404, 110, 1)
    print("the stored trace was deleted:", is_deleted)
sys.exit(1 if observed != acknowledged or is_deleted else 0)
