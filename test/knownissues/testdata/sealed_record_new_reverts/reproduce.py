#!/usr/bin/env python3
"""Compares sealed records during and after a node's isolation. --control omits the isolation. Requires root, ip and nft."""
from __future__ import annotations
import os, sys, threading, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from history_cluster import Cluster, enter_namespace, parse_time
enter_namespace()
is_control, isolated_index, statuses = "--control" in sys.argv, int(os.environ.get("NODE_INDEX", 2)), {}
healthy_index = (isolated_index + 1) % 3
def send_trace(cluster: Cluster, number: int) -> None:
    trace_id, root_id = os.urandom(16).hex(), "0" * 15 + "1"
    statuses[trace_id] = cluster.send_spans(isolated_index, [(trace_id, "0" * 15 + "2", root_id, "database", "query", [])])[0]
    cluster.send_spans(healthy_index, [(trace_id, root_id, "", "checkout", f"operation-{number}", [])])
def read_sealed_records(cluster: Cluster) -> Any:
    return {record["trace_id"]: record for bucket in cluster.read_api(healthy_index, "/buckets")["buckets"] if bucket["state"] == "sealed"
            for record in cluster.read_api(healthy_index, f"/buckets/{bucket['start']}/flows", True)}
with Cluster(3) as cluster:
    time.sleep(4); start = time.time()
    if not is_control:
        cluster.isolate_node(isolated_index)
    for number in range(56):
        threading.Thread(target=send_trace, args=(cluster, number), daemon=True).start(); time.sleep(0.25)
    time.sleep(14); before = read_sealed_records(cluster)
    if not is_control:
        cluster.restore_network()
    time.sleep(12); after = read_sealed_records(cluster)
changed = [key for key in before if (before[key]["new"], before[key]["may_be_partial"]) != (after[key]["new"], after[key]["may_be_partial"])]
print(f"sealed records: {len(before)}, changed: {len(changed)}, of those torn by a 503: {sum(statuses[key] == 503 for key in changed)}")
print("(new, may_be_partial) before and after:", {tuple((records[key]["new"], records[key]["may_be_partial"]) for records in (before, after)) for key in changed})
print("seconds after the isolation:", sorted({round(parse_time(before[key]["window_start"]) / 1000 - start) for key in changed}))
sys.exit(1 if changed else 0)
