#!/usr/bin/env python3
"""One span with 1,000,000 array-valued attributes stops storing, and every node then refuses every request.
--control sends as many string-valued attributes instead. --count N sets their number."""
from __future__ import annotations
import os, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

is_control = "--control" in sys.argv
attribute_count = int(sys.argv[sys.argv.index("--count") + 1]) if "--count" in sys.argv else 1_000_000
value = encode_field(1, "abcde") if is_control else encode_field(5, encode_field(1, encode_field(1, "a")))
attributes = b"".join(encode_attribute(9, f"item.{index}", value) for index in range(attribute_count))
request = encode_request("batch", [encode_span(os.urandom(16), extra=attributes)])

def send_ordinary_span(cluster: Cluster, index: int) -> Any:
    return cluster.send_request(encode_request("checkout", [encode_span(os.urandom(16), name="GET /cart")]), index)

with Cluster() as cluster:
    status, headers, _ = cluster.send_request(request)
    if status != 200:
        exit_with_harness_error(f"the request got status {status}")
    arrival = int(headers["flowdedup-arrival-ms"]) / 1000
    print(f"a request of {len(request) / MIB:.1f} MiB was acknowledged")
    first_refusal, is_restarted = None, False
    while time.time() < arrival + 180:
        if cluster.wait_until_sealed(arrival, 1):
            print(f"its bucket is sealed after {time.time() - arrival:.0f} s")
            sys.exit(0 if first_refusal is None else 1)
        responses = [send_ordinary_span(cluster, index) for index in range(3)]
        if first_refusal is None and all(response[0] == 503 for response in responses):
            first_refusal = time.time() - arrival
            print(f"after {first_refusal:.0f} s every node refuses another service: {responses[0][2][4:90]}")
        if not is_restarted and time.time() > arrival + 130:
            print("the bucket is unsealed after 130 s; restarting all nodes")
            is_restarted = True
            for index in range(3):
                cluster.kill_node(index)
            for index in range(3):
                cluster.start_node(index)
    print("50 s after the restart, statuses of ordinary requests:", [response[0] for response in responses])
    for problem in (cluster.read_api("/status") or {}).get("problems", []):
        print(" ", problem["description"])
    sys.exit(1)
