#!/usr/bin/env python3
"""Lengthens the retention from 60 s to 720 h while two of five nodes are cut off together. --control omits the partition.
Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, parse_time, wait_until
enter_namespace()
with Cluster(5, window=5, bucket=10, lookback=10, options=["--retention=60s"]) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok" and not cluster.read_api(0, "/status")["is_catching_up"], 60):
        exit_with_harness_error("health is not ok after 60 s")
    trace_ids = [os.urandom(16).hex() for _ in range(100)]
    status, arrival, _ = cluster.send_spans(0, [(trace_id, 1, 0, "checkout", "rare-" + trace_id, []) for trace_id in trace_ids])
    if status != 200 or not wait_until(lambda: cluster.is_sealed(0, arrival), 30):
        exit_with_harness_error("the bucket is not sealed after 30 s")
    start = next(bucket["start"] for bucket in cluster.list_buckets(0) if parse_time(bucket["end"]) > arrival)
    def count_traces() -> int:
        return sum(cluster.call_node(0, 2, "GET", "/api/v1/traces/" + trace_id)[0] == 200 for trace_id in trace_ids)
    print("readable traces before:", count_traces())
    if "--control" not in sys.argv:
        cluster.set_rules("partition", cluster.build_partition_rules([3, 4], [0, 1, 2]))
    time.sleep(5)
    if cluster.call_node(0, 2, "PATCH", "/api/v1/config", {"retention": "720h"}, 20)[0] != 200:
        exit_with_harness_error("the change was not acknowledged")
    print(f"retention of 720h acknowledged {time.time() - arrival / 1000:.0f} s after the spans")
    time.sleep(arrival / 1000 + 90 - time.time())
    cluster.set_rules("partition", [])
    if not wait_until(lambda: cluster.get_health(0) == "ok", 90):
        exit_with_harness_error("health is not ok 90 s after the partition")
    status, _, body = cluster.call_node(0, 2, "GET", f"/api/v1/buckets/{start}/flows")
    trace_count = count_traces()
    print(f"retention: {cluster.read_api(0, '/config')['retention']}, readable traces: {trace_count}, the bucket's flows: {status}", body.decode() if status != 200 else "")
sys.exit(0 if status == 200 and trace_count == 100 else 1)
