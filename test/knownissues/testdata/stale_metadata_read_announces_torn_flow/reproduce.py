#!/usr/bin/env python3
"""Reads a marked record from a node at the end of its partition, or of its pause with --pause. --control omits the fault.
Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, sys, threading, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, parse_time, wait_until
enter_namespace()
fault = None if "--control" in sys.argv else "pause" if "--pause" in sys.argv else "partition"
HEALTHY, READER = 0, 4
with Cluster(5) as cluster:
    if not wait_until(lambda: cluster.get_health(HEALTHY) == "ok", 60):
        exit_with_harness_error("health is not ok after 60 s")
    if fault == "partition":
        cluster.set_rules("partition", cluster.build_partition_rules([READER], range(4)))
    elif fault == "pause":
        cluster.pause_node(READER)
    time.sleep(10)
    # The limit tears one trace. The metadata commits the refusal before the response is sent.
    cluster.call_node(HEALTHY, 2, "POST", "/api/v1/services/limit", dict(service="database", mode="fixed", spans_per_second=0))
    time.sleep(1)
    trace_id = os.urandom(16).hex()
    status, arrival, body = cluster.send_spans(HEALTHY, [(trace_id, 1, 0, "checkout", "pay", []), (trace_id, 2, 1, "database", "query", [])])
    if status != 200 or "rejectedSpans" not in body or not wait_until(lambda: cluster.is_sealed(HEALTHY, arrival), 90):
        exit_with_harness_error(f"expected a partial success and a sealed bucket, got {status} {body}")
    start = next(bucket["start"] for bucket in cluster.list_buckets(HEALTHY) if parse_time(bucket["end"]) > arrival)
    def read_marks(index: int) -> Any:
        records = cluster.read_api(index, f"/buckets/{start}/flows", True, 20)
        return records and [dict(new=record["new"], may_be_partial=record["may_be_partial"]) for record in records]
    expected, results = read_marks(HEALTHY), []
    if expected != [dict(new=False, may_be_partial=True)]:
        exit_with_harness_error(f"the healthy node returns {expected}, expected one marked record")
    readers = [threading.Thread(target=lambda: results.append(read_marks(READER))) for _ in range(3)]
    for reader in readers:
        reader.start()
    time.sleep(0.5)
    cluster.set_rules("partition", [])
    cluster.resume_node(READER)
    for reader in readers:
        reader.join()
    time.sleep(3)
    print(f"earlier read on n{HEALTHY}: {expected}\nlater reads on n{READER} (None is an error status): {results}\n3 s later on n{READER}: {read_marks(READER)}")
sys.exit(1 if any(result not in (None, expected) for result in results) else 0)
