#!/usr/bin/env python3
"""Sends a link with an attribute of 40 nested maps through the agent, and then a plain trace. --control uses 20 maps."""
import sys

from connectors_agent import Agent
from connectors_cluster import IS_CONTROL, Cluster, build_request, build_span, new_trace_id, wait_until


def check_bug() -> bool:
    value = {"stringValue": "leaf"}
    for _ in range(20 if IS_CONTROL else 40):
        value = {"kvlistValue": {"values": [{"key": "child", "value": value}]}}
    nested, plain = (build_span(new_trace_id(), name, 1, 0, {}) for name in ("nested", "plain"))
    nested["links"] = [{"traceId": new_trace_id(), "spanId": "01" * 8, "attributes": [{"key": "body", "value": value}]}]
    with Cluster(has_credentials=True) as cluster:
        # With one consumer, the queue delivers its requests in order.
        agent = Agent(cluster, overrides=["exporters.otlp_grpc.sending_queue.num_consumers=1"])
        is_acknowledged = agent.send_request(build_request("payment", [nested])) == 200
        assert agent.send_request(build_request("payment", [plain])) == 200
        assert wait_until(lambda: cluster.read_json("/api/v1/stats")["traces_decided"] > 0, 120)
        record_count = len(cluster.read_sealed_records())
    print(f"{record_count} of {1 + is_acknowledged} acknowledged traces are stored")
    return record_count < 1 + is_acknowledged


sys.exit(int(check_bug()))
