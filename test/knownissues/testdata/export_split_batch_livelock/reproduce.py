#!/usr/bin/env python3
"""A backend accepts requests of up to 1 MiB, and REQUESTS_PER_SECOND (1) of them, with 429 beyond that. The export has a
backlog of 3 MB. --control removes the size limit. --no-rate-limit removes the other."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from connectors_cluster import *
from connectors_backend import Backend
import threading

rate, lock, accepted_times = int(os.environ.get("REQUESTS_PER_SECOND", 1)), threading.Lock(), []


def choose_status(body: Any) -> Any:
    if len(body) > 1 << 20 and not IS_CONTROL:
        return 413
    with lock:
        if sum(time.time() - accepted < 1 for accepted in accepted_times[-rate:]) >= rate and "--no-rate-limit" not in sys.argv:
            return 429, {"Retry-After": "1"}
        accepted_times.append(time.time())
        return 200


with Cluster(flags=[f"--export-endpoint=http://127.0.0.1:{BASE_PORT + 5}", "--shards=1"]) as cluster:
    for batch in range(6):
        spans = [build_span(new_trace_id(), f"operation-{batch}-{number}", attributes={"db.query.text": os.urandom(500).hex()})
                 for number in range(500)]
        cluster.send_request(build_request("checkout", spans))
    stored_ids = {record["trace_id"] for record in cluster.read_sealed_records()}
    backend = Backend(BASE_PORT + 5, choose_status)
    wait_until(lambda: stored_ids <= backend.get_trace_ids(), 90, 1)
    print("metrics:", cluster.read_export_metrics())
missing_ids = stored_ids - backend.get_trace_ids()
print(f"stored: {len(stored_ids)}, not exported after 90 s: {len(missing_ids)}, most copies of one span:",
      f"{max(backend.span_counts.values(), default=0)}, responses: {dict(backend.status_counts)}")
sys.exit(1 if missing_ids else 0)
