#!/usr/bin/env python3
"""One request of 60 MiB takes nodes with a memory budget of 128 MiB above that resident size.
--control sends 1 MiB."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

text = os.urandom((1 if "--control" in sys.argv else 60) * MIB // 2).hex()
request = encode_request("import", [encode_span(os.urandom(16), extra=encode_attribute(9, "text", text))])
with Cluster(memory_budget="128MiB") as cluster:
    status, headers, _ = cluster.send_request(request, timeout=120)
    if status == 200:
        cluster.wait_until_sealed(int(headers["flowdedup-arrival-ms"]) / 1000, 60)
    peaks = cluster.get_peak_mebibytes()
    print(f"status {status}, peak MiB {peaks}")
    if max(peaks) <= 128 and status != 200:
        exit_with_harness_error("the request was not acknowledged")
    sys.exit(1 if max(peaks) > 128 else 0)
