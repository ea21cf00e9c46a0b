#!/usr/bin/env python3
"""An isolated node explains traces from partitions that it has lost. --control: no partition."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

FLOW_COUNT = 16


def reproduce(is_control: bool) -> bool | None:
    enter_namespace()
    with Cluster(window=4, bucket=20, lookback=60) as cluster, ThreadPoolExecutor(2 * FLOW_COUNT) as executor:
        healthy = int(cluster.get_json("/status")["leader"][1:])
        faulty = (healthy + 1) % 3
        representatives, repeats = ([create_trace_id() for _ in range(FLOW_COUNT)] for _ in range(2))
        cluster.wait_for_next_bucket()
        for trace_ids, delay in [(representatives, 7), (repeats, 1.5)]:
            cluster.send_spans([create_span(trace_id, 1, 0, "api", f"GET /{index}") for index, trace_id in enumerate(trace_ids)], healthy)
            time.sleep(delay)
        if not is_control:
            cluster.isolate_node(faulty)
        time.sleep(8)
        cluster.send_spans([create_span(trace_id, 2, 1, "worker", "settle", is_error=True) for trace_id in representatives], healthy)

        def explain_trace(trace_id: Any, index: int) -> str:
            status, _, body = cluster.call_node(index, "GET", f"/api/v1/traces/{trace_id}/explanation")
            if status != 200:
                return "error"
            window, = json.loads(body)["windows"]
            return f"{window['status']}, has_late_spans={window['has_late_spans']}"

        expected = {"representative, has_late_spans=True": FLOW_COUNT, "repeat, has_late_spans=False": FLOW_COUNT}
        # An explanation waits for assembly, so 32 in a row would outlast the lookback.
        wait_until(lambda: Counter(executor.map(explain_trace, representatives + repeats, repeat(healthy))) == expected, 30, "answers")
        time.sleep(3)
        responses = [executor.submit(explain_trace, trace_id, faulty) for trace_id in representatives + repeats]
        time.sleep(1)
        if not is_control:
            cluster.restore_network()
        observed = dict(Counter(response.result() for response in responses))
        print(f"node {healthy}, first: {expected}\nnode {faulty}, later: {observed}")
        return bool(set(observed) - set(expected) - {"error"})


run_reproduction(reproduce)
