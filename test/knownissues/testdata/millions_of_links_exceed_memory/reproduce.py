#!/usr/bin/env python3
"""Requests of 2.2 million links each take nodes of 512 MiB above 1.25 times their budget. --control sends 20,000."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

BUDGET_MEBIBYTES = 512
links = b"".join(encode_link(os.urandom(16)) for _ in range(20_000 if "--control" in sys.argv else 2_200_000))
with Cluster(memory_budget=f"{BUDGET_MEBIBYTES}MiB", disk_budget="20GiB", memory_limit=BUDGET_MEBIBYTES * MIB * 5 // 4) as cluster:
    sent_count, deadline = 0, time.time() + 60
    while not cluster.memory_kills and time.time() < deadline:
        if sent_count < 9:
            request = encode_request(f"batch-{sent_count}", [encode_span(os.urandom(16), extra=links)])
            sent_count += cluster.send_request(request, sent_count % cluster.node_count)[0] == 200
        time.sleep(0.2)
    print(f"{sent_count} requests, peak MiB {cluster.get_peak_mebibytes()}")
    sys.exit(1 if cluster.memory_kills else 0)
