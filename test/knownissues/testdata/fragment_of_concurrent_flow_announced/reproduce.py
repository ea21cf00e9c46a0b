#!/usr/bin/env python3
"""While a node is paused, a trace is torn 20 ms after the first whole trace of its flow. --control waits for 3 s instead."""
import signal
import sys
import time

from connectors_cluster import BASE_PORT, IS_CONTROL, Cluster, build_request, build_span, call_http, new_trace_id

FLOW_COUNT = 8


def check_bug() -> bool:
    with Cluster() as cluster:
        cluster.nodes[2].send_signal(signal.SIGSTOP)
        time.sleep(25)  # The marks of the lease have ended by then.
        for index in range(FLOW_COUNT):
            # One instance of payment exports to node 1, and the other one to the paused node.
            for payment_node in (1, 2):
                trace_id = new_trace_id()
                cluster.send_request(build_request("frontend", [build_span(trace_id, f"route {index}")]))
                child = build_request("payment", [build_span(trace_id, "charge", 2, 1)])
                call_http(cluster.get_host(payment_node), BASE_PORT + 1, "POST", "/v1/traces", child, timeout=0.7)
                time.sleep(3 if IS_CONTROL and payment_node == 1 else 0.02)
        records = cluster.read_sealed_records()
    if sum(record["span_count"] == 2 for record in records) != FLOW_COUNT:
        raise RuntimeError(f"expected {FLOW_COUNT} whole records: {records}")
    announced_count = sum(record["span_count"] == 1 and record["new"] for record in records)
    print(f"{announced_count} of {FLOW_COUNT} torn traces are announced as new flows")
    return announced_count > 0


sys.exit(int(check_bug()))
