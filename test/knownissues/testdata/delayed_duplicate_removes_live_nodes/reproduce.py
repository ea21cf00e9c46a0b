#!/usr/bin/env python3
"""Declares two dead nodes lost through a node whose link to the metadata leader fails at that moment. Their replacements join under
the same IDs, and then the link recovers. --one replaces one node. --control omits the partition. Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, shutil, subprocess, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until, get_time
enter_namespace()
CALLER, is_control = 3, "--control" in sys.argv
LOST = [4] if "--one" in sys.argv else [4, 5]
START_TIME = time.time()


def log_message(*values: object) -> None:
    print(f"[{time.time() - START_TIME:5.1f}]", *values, flush=True)


def list_members() -> list[str]:
    return sorted(node["id"] for node in (cluster.read_api(0, "/status") or {"nodes": []})["nodes"])


def arm_partition(leader: Any) -> None:
    """Drops all packets between CALLER and leader, from the first one that has the field name of the operation."""
    cluster.run_nft("add set ip faults armed { type inet_proto; flags dynamic; }\n")
    outgoing, incoming = cluster.build_packet_rules(CALLER, leader, "{}"), cluster.build_packet_rules(leader, CALLER, "{}")
    pattern = b"DeclareLost"
    cluster.set_rules("trigger", [outgoing[0].format(f"@ih,{8 * offset},{8 * len(pattern)} 0x{pattern.hex()} add @armed {{ ip protocol }}") for offset in range(200)])
    cluster.set_rules("outgoing", [rule.format("ip protocol @armed drop") for rule in outgoing])
    cluster.set_rules("incoming", [rule.format("ip protocol @armed drop") for rule in incoming])


with Cluster(4 + len(LOST), window=10, bucket=20, lookback=10) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok", 60):
        exit_with_harness_error("health is not ok after 60 s")
    for index in LOST:
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(index))
    time.sleep(6)
    leader = int(cluster.read_api(0, "/status")["leader"][1:])
    if leader == CALLER:
        exit_with_harness_error("the caller is the metadata leader")
    if not is_control:
        arm_partition(leader)
    result = subprocess.run([os.environ["FLOWDEDUP"], "node", "declare-lost", *(f"n{index}" for index in LOST)], text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={**os.environ, "FLOWDEDUP_API": f"127.0.0.{10 + CALLER}:{cluster.port + 2}"})
    log_message("declare-lost:", result.returncode, result.stdout.strip(), "members:", list_members())
    if result.returncode != 0:
        exit_with_harness_error("declare-lost failed")
    for index in LOST:
        cluster.start_node(index)
    if not wait_until(lambda: all(map(cluster.is_ready, LOST)), 30):
        exit_with_harness_error("the replacements are not ready after 30 s")
    log_message("the replacements have joined; members:", list_members())
    time.sleep(5)
    cluster.set_rules("outgoing", [])
    acknowledged, deadline = [], time.time() + 30
    while time.time() < deadline and all(cluster.processes[index].poll() is None for index in LOST):
        for index in LOST:
            trace_id = os.urandom(16).hex()
            if cluster.send_spans(index, [(trace_id, 1, 0, "checkout", "pay-" + trace_id, [])], 2)[0] == 200:
                acknowledged.append(trace_id)
        time.sleep(0.02)
    end_time = get_time()
    cluster.set_rules("incoming", [])
    time.sleep(3)
    exit_codes = [cluster.processes[index].poll() for index in LOST]
    log_message("after the partition; members:", list_members(), "exit codes of the replacements:", exit_codes)
    print(open(f"{cluster.directory}/n4.log").read().splitlines()[-1])
    if not wait_until(lambda: cluster.is_sealed(0, end_time), 130):
        exit_with_harness_error("the bucket is not sealed after 130 s")
    missing = [trace_id for trace_id in acknowledged if cluster.call_node(0, 2, "GET", "/api/v1/traces/" + trace_id)[0] == 404]
    log_message(f"{len(missing)} of {len(acknowledged)} acknowledged flows are not stored; marked buckets:", sum(bucket["may_have_lost_spans"] for bucket in cluster.list_buckets(0)))
sys.exit(1 if missing or any(code is not None for code in exit_codes) else 0)
