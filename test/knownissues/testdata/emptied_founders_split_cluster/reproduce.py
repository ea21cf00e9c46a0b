#!/usr/bin/env python3
"""Restarts one of three zones of a nine-node cluster with empty disks and unchanged arguments. The zone has the three seeds.
--control empties another zone. Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, shutil, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, parse_time, wait_until
enter_namespace()
class ZonedCluster(Cluster):
    def start_node(self, index: int, options: Sequence[str] = ()) -> None:
        super().start_node(index, [f"--zone=z{index // 3}"])
emptied, SURVIVOR = range(3, 6) if "--control" in sys.argv else range(3), 8
def is_settled() -> Any:
    report = cluster.read_api(SURVIVOR, "/status") or {}
    return report.get("health") == "ok" and not report["is_catching_up"]
def send_trace(index: int, name: str) -> Any:
    trace_id = os.urandom(16).hex()
    status, arrival, body = cluster.send_spans(index, [(trace_id, 1, 0, "checkout", name, [])])
    if status != 200:
        exit_with_harness_error(f"n{index} answered {status} {body}")
    return trace_id, arrival
def get_trace_status(index: int, trace_id: Any) -> Any:
    return cluster.call_node(index, 2, "GET", "/api/v1/traces/" + trace_id)[0]
with ZonedCluster(9, window=5, bucket=10, lookback=10, options=["--shards=4", "--partitions=32"]) as cluster:
    time.sleep(20)
    if not wait_until(is_settled, 90):
        exit_with_harness_error("the cluster is not settled after 90 s")
    earlier_id, arrival = send_trace(0, "earlier")
    wait_until(lambda: cluster.is_sealed(SURVIVOR, arrival), 40)
    for index in emptied:
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(index))
    time.sleep(10)
    for index in emptied:
        cluster.start_node(index)
    wait_until(lambda: all(map(cluster.is_ready, emptied)), 40)
    time.sleep(30)
    later_id, arrival = send_trace(emptied[0], "later")
    wait_until(lambda: cluster.is_sealed(SURVIVOR, arrival) and cluster.is_sealed(emptied[0], arrival), 60)
    results = []
    for index in (emptied[0], SURVIVOR):
        report, statuses = cluster.read_api(index, "/status"), [get_trace_status(index, trace_id) for trace_id in (earlier_id, later_id)]
        results += statuses
        print(f"n{index}: health {report['health']}, nodes {[node['id'] + ' ' + node['state'] for node in report['nodes']]}, the earlier and the later trace: {statuses}")
sys.exit(0 if results == [200] * 4 else 1)
