#!/usr/bin/env python3
"""A flow whose first representative is large is `new` in two buckets, and the later record has a wrong first_seen."""
from __future__ import annotations
import os, random, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from links_cluster import *

SPAN_COUNT, REQUEST_COUNT = 600, 6
# 600 spans of 200 kB exceed one fetch of 64 MiB. The control has the same spans with small attributes.
ATTRIBUTE_SIZE = 20 if "--control" in sys.argv else 200_000


def encode_requests(trace_id: Any, attribute_size: int) -> list[Any]:
    spans = [encode_span(trace_id, 1, 0, "export report")] + [
        encode_span(trace_id, 2 + index, 1, "render page", attribute_text=os.urandom(attribute_size // 2).hex())
        for index in range(SPAN_COUNT)]
    return [spans[index::REQUEST_COUNT] for index in range(REQUEST_COUNT)]


with Cluster(window_ms=3000, bucket_ms=10000, memory="2GiB") as cluster:
    first_requests = encode_requests(random.getrandbits(127) + 1, ATTRIBUTE_SIZE)
    second_requests = encode_requests(random.getrandbits(127) + 1, 20)
    boundary = cluster.get_bucket_start(int(time.time() * 1000) + 3000) + cluster.bucket_ms
    time.sleep(boundary / 1000 - 0.8 - time.time())
    first_arrivals = [cluster.send_protobuf(spans, index % 3) for index, spans in enumerate(first_requests)]
    time.sleep(max(boundary / 1000 + 0.2 - time.time(), 0))
    second_arrivals = [cluster.send_protobuf(spans) for spans in second_requests]
    if not first_arrivals[0] < boundary <= second_arrivals[0] or first_arrivals[-1] - first_arrivals[0] >= cluster.window_ms:
        exit_with_harness_error(f"unexpected arrivals {first_arrivals} and {second_arrivals} around {boundary}")
    if not cluster.wait_until_sealed(boundary):
        exit_with_harness_error("the buckets are not sealed")
    records = cluster.list_records(boundary - 1) + cluster.list_records(boundary)
    for record in records:
        print({key: record[key] for key in ("bucket", "fingerprint", "first_seen", "new", "may_be_partial", "stored_at")})
    if len(records) != 2 or records[0]["fingerprint"] != records[1]["fingerprint"] or records[0]["may_be_partial"]:
        exit_with_harness_error("expected two unmarked records of one flow")
sys.exit(1 if records[1]["new"] or records[1]["first_seen"] != records[0]["bucket"] else 0)
