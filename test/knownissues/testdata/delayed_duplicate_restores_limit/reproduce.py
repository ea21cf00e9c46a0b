#!/usr/bin/env python3
"""Limits a service and lifts the limit while one node cannot reach the metadata leader, and then ends the partition.
--control omits the partition. Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, subprocess, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
CALLER, OTHER, is_control = 4, 3, "--control" in sys.argv


def run_command(index: int, *arguments: Any) -> Any:
    result = subprocess.run([os.environ["FLOWDEDUP"], *arguments], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                            env={**os.environ, "FLOWDEDUP_API": f"127.0.0.{10 + index}:{cluster.port + 2}"})
    if result.returncode != 0:
        exit_with_harness_error(f"{arguments} on n{index} returned {result.returncode}: {result.stdout}")
    return result.stdout


def send_mixed_request() -> Any:
    return cluster.send_spans(OTHER, [(os.urandom(16).hex(), 1, 0, service, "pay", []) for service in ("checkout", "cart")])


with Cluster(5, window=10, bucket=20, lookback=10) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok", 60):
        exit_with_harness_error("health is not ok after 60 s")
    for attempt in range(1, 4):
        leader = int(cluster.read_api(OTHER, "/status")["leader"][1:])
        if not is_control:
            cluster.set_rules("outgoing", cluster.build_packet_rules(CALLER, leader) + cluster.build_packet_rules(leader, CALLER))
            cluster.set_rules("incoming", cluster.build_packet_rules(leader, CALLER))
        run_command(CALLER, "services", "limit", "checkout", "--spans-per-second", "0")
        run_command(OTHER, "services", "unlimit", "checkout")
        status, _, body = send_mixed_request()
        if status != 200 or "rejected" in body:
            exit_with_harness_error(f"the request after unlimit got {status} {body}")
        # One direction recovers first. On loopback that stands for the round trip between the retransmitted request and the FIN.
        cluster.set_rules("outgoing", [])
        time.sleep(4)
        cluster.set_rules("incoming", [])
        time.sleep(8)
        status, _, body = send_mixed_request()
        print(f"attempt {attempt}: after the partition, a mixed request gets {status} {body}", flush=True)
        if "rejected" in body:
            sys.exit(1)
