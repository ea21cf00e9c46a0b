#!/usr/bin/env python3
"""Sends the attribute "items.0" beside an array "items" with a card number and a NaN. --control names the array "list"."""
import json
import sys
import time

from connectors_agent import Agent
from connectors_cluster import IS_CONTROL, Cluster, build_request, build_span, encode_value, new_trace_id


def check_bug() -> bool:
    array = {"arrayValue": {"values": [encode_value("4111111111111111"), {"doubleValue": "NaN"}]}}
    trace_id = new_trace_id()
    span = build_span(trace_id, "charge", attributes={"items.0": "original", "list" if IS_CONTROL else "items": array})
    with Cluster(has_credentials=True) as cluster:
        assert Agent(cluster).send_request(build_request("payment", [span])) == 200
        time.sleep(2)
        cluster.read_sealed_records()
        stored = cluster.read_json(f"/api/v1/traces/{trace_id}")["resourceSpans"][0]["scopeSpans"][0]["spans"][0]
    print(stored["attributes"])
    return "original" not in json.dumps(stored)


sys.exit(int(check_bug()))
