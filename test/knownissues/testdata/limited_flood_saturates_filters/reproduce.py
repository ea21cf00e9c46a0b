#!/usr/bin/env python3
"""A limited service offers 150,000 one-span traces a second, while an unrelated service sends new flows.
--control offers 5,000 a second."""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import Cluster, encode_request, encode_span, exit_with_harness_error

TRACES_PER_SECOND, REQUEST_TRACE_COUNT, DURATION_SECONDS = 5000 if "--control" in sys.argv else 150_000, 5000, 38
PREFIX, SUFFIX = encode_span(b"\xff" * 16).split(b"\xff" * 16)

with Cluster(window="30s", bucket="10s") as cluster:
    if cluster.change_api("POST", "/services/limit", {"service": "flood", "mode": "fixed", "spans_per_second": 0})[0] != 200:
        exit_with_harness_error("cannot set the limit")
    time.sleep(3)
    start, request_count = time.time(), 0
    while time.time() < start + DURATION_SECONDS:
        trace_ids = os.urandom(16 * REQUEST_TRACE_COUNT)
        spans = [PREFIX + trace_ids[offset:offset + 16] + SUFFIX for offset in range(0, len(trace_ids), 16)]
        body = cluster.send_request(encode_request("flood", spans), 1)[2]
        status = cluster.send_request(encode_request("checkout", [encode_span(os.urandom(16), name=f"operation-{int(time.time() * 2)}")]))[0] \
            if request_count * REQUEST_TRACE_COUNT % TRACES_PER_SECOND == 0 else 200
        if status != 200 or b"is limited" not in body:
            exit_with_harness_error(f"checkout got status {status}, and the flood {body!r}")
        request_count += 1
        time.sleep(max(0, start + request_count * REQUEST_TRACE_COUNT / TRACES_PER_SECOND - time.time()))
    if not cluster.wait_until_sealed(time.time(), 120):
        exit_with_harness_error("the last bucket is not sealed after 120 s")
    records = [record for bucket in cluster.list_buckets() for record in cluster.read_api(f"/buckets/{bucket['start']}/flows", is_ndjson=True)]
marked_count = sum(record["may_be_partial"] for record in records)
print(f"{request_count * REQUEST_TRACE_COUNT} traces rejected; {marked_count} of {len(records)} flows of checkout are marked")
sys.exit(1 if marked_count > len(records) / 5 else 0)
