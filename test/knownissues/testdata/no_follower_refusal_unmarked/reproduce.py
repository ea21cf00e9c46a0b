#!/usr/bin/env python3
"""Isolates one of three nodes for 20 s and checks may_be_partial. --control omits the isolation. Requires root, ip and nft."""
from __future__ import annotations
import collections, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from history_cluster import Cluster, enter_namespace, parse_time
enter_namespace()
is_control, isolated_index, results = "--control" in sys.argv, int(os.environ.get("NODE_INDEX", 2)), {}
healthy_index = (isolated_index + 1) % 3
def send_trace(cluster: Cluster, number: int) -> None:
    # The child is sent once. The root follows its response at once, so the window opens within milliseconds of a refusal.
    trace_id, root_id = os.urandom(16).hex(), "0" * 15 + "1"
    status, _, body = cluster.send_spans(isolated_index, [(trace_id, "0" * 15 + "2", root_id, "database", "query", [])])
    results[trace_id] = status, time.time() * 1000, body.decode()[:200]
    cluster.send_spans(healthy_index, [(trace_id, root_id, "", "checkout", f"operation-{number}", [])])
with Cluster(3) as cluster:
    time.sleep(4); start = time.time()
    if not is_control:
        cluster.isolate_node(isolated_index)
    for number in range(80):
        threading.Thread(target=send_trace, args=(cluster, number), daemon=True).start(); time.sleep(0.25)
    if not is_control:
        cluster.restore_network()
    end = time.time() * 1000; time.sleep(12)
    for _ in range(120):
        buckets = (cluster.read_api(isolated_index, "/buckets") or {"buckets": []})["buckets"]
        if any(bucket["state"] == "sealed" and parse_time(bucket["end"]) > end for bucket in buckets):
            break
        time.sleep(1)
    records = [record for bucket in buckets if bucket["state"] == "sealed" for record in cluster.read_api(healthy_index, f"/buckets/{bucket['start']}/flows", True)]
    print("health:", cluster.read_api(healthy_index, "/status").get("health"), "requests_refused:", cluster.read_api(healthy_index, "/stats")["requests_refused"])
print("responses:", collections.Counter((status, body) for status, _, body in results.values()))
torn = [record for record in records if results[record["trace_id"]][0] == 503 and abs(parse_time(record["window_start"]) - results[record["trace_id"]][1]) < 1000]
unmarked = [record for record in torn if not record["may_be_partial"]]
print(f"records: {len(records)}, torn by a 503: {len(torn)}, of those unmarked: {len(unmarked)}, new: {sum(record['new'] for record in unmarked)}")
print("seconds after the isolation:", sorted({round(parse_time(record["window_start"]) / 1000 - start) for record in unmarked}))
sys.exit(1 if unmarked else 0)
