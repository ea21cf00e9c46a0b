#!/usr/bin/env python3
"""One span with 2,000,000 links to traces that never arrive keeps its bucket and later ones unsealed past the deadline.
It runs on two cores. --control has 100,000 links."""
import os, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])

links = b"".join(encode_link(os.urandom(16)) for _ in range(100_000 if "--control" in sys.argv else 2_000_000))
with Cluster() as cluster:
    status, headers, _ = cluster.send_request(encode_request("batch", [encode_span(os.urandom(16), extra=links)]))
    if status != 200:
        exit_with_harness_error(f"the request got status {status}")
    arrival = int(headers["flowdedup-arrival-ms"]) / 1000
    bucket = cluster.wait_until_sealed(arrival, arrival // 5 * 5 + 5 + 120 - time.time())
    print(f"after {time.time() - arrival:.0f} s: sealed {bool(bucket)},",
        f"{sum(entry['state'] == 'closing' for entry in cluster.list_buckets())} buckets closing,",
        f"limited services {cluster.read_api('/status').get('limited_services')}")
    sys.exit(0 if bucket else 1)
