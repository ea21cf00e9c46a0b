#!/usr/bin/env python3
"""The backend has a token bucket of 10 MB/s with a burst of 500 kB. --control sets the burst to 5 MB."""
from __future__ import annotations
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reports_backend import *
from reports_cluster import *

TRACE_COUNT, BYTES_PER_SECOND = 1500, 10_000_000
WAIT_S = int(os.environ.get("WAIT_S", 90))


def check_bug(is_control: bool) -> bool | None:
    backend_port, burst_size = int(os.environ["BASE_PORT"]) + 15, 5_000_000 if is_control else 500_000
    token_count, refill_time, lock = burst_size, time.time(), threading.Lock()

    def get_status(size: int) -> int:
        nonlocal token_count, refill_time
        with lock:
            token_count, refill_time = min(burst_size, token_count + (time.time() - refill_time) * BYTES_PER_SECOND), time.time()
            if size > token_count:
                return 429
            token_count -= size
            return 200

    markers, requests = start_backend(backend_port, get_status)
    with Cluster(f"--export-endpoint=http://127.0.0.1:{backend_port}") as cluster:
        cluster.send_spans([build_span(create_trace_id(), 1, 0, "shop", f"marker-{index}-", {"db.query.text": os.urandom(5000).hex()})
                            for index in range(TRACE_COUNT)])
        wait_until(lambda: requests, 60, "export request")
        deadline = time.time() + WAIT_S
        while len(markers) < TRACE_COUNT and time.time() < deadline:
            time.sleep(1)
        print(f"the backend has {len(markers)} of {TRACE_COUNT} traces of 10 kB after {len(requests)} requests; the last (status, size): {requests[-4:]}")
        return len(markers) < TRACE_COUNT


run_reproduction(check_bug)
