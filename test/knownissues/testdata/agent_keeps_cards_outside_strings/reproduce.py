#!/usr/bin/env python3
"""Sends test card numbers through the agent in arrays, bytes, a key and escaped text. --control uses plain string values."""
import base64
import json
import sys
import time

from connectors_agent import Agent
from connectors_cluster import IS_CONTROL, Cluster, build_request, build_span, encode_attributes, encode_value, new_trace_id

CARD, OTHER_CARD = "4111111111111111", "5555555555554444"
ENCODED_CARD = base64.b64encode(CARD.encode()).decode()


def build_array(*values: object) -> dict:
    return {"arrayValue": {"values": [encode_value(value) for value in values]}}


CONTROL_CASES = {
    "second card": {"key": f"transfer_{OTHER_CARD}_{CARD}"},
    "after a form feed": {"text": f"page\f{CARD}"},
    "after a field separator": {"text": f"0200\x1c{CARD}\x1c1250"},
}
CASES = {
    "second card in an array": {"keys": build_array(f"transfer_{OTHER_CARD}_{CARD}")},
    "after a form feed in an array": {"lines": build_array(f"page\f{CARD}")},
    "array with NaN": {"parameters": build_array(CARD, {"doubleValue": "NaN"})},
    "bytes": {"body": {"bytesValue": ENCODED_CARD}},
    "duplicate key": {"body": {"kvlistValue": {"values": encode_attributes({"pan": CARD}) + encode_attributes({"pan": ""})}}},
    "key": {f"attempts.{CARD}": 1},
    "after an escaped field separator": {"exception.message": "cannot parse " + repr(f"0200\x1c{CARD}\x1c1250")},
}


def check_bug() -> bool:
    cases, trace_id = CONTROL_CASES if IS_CONTROL else CASES, new_trace_id()
    with Cluster(has_credentials=True) as cluster:
        spans = [build_span(trace_id, name, index + 1, min(index, 1), cases[name]) for index, name in enumerate(cases)]
        assert Agent(cluster).send_request(build_request("payment", spans)) == 200
        time.sleep(2)
        cluster.read_sealed_records()
        stored = cluster.read_json(f"/api/v1/traces/{trace_id}")["resourceSpans"][0]["scopeSpans"][0]["spans"]
    assert len(stored) == len(cases)
    unmasked = [span for span in stored if CARD in json.dumps(span) or ENCODED_CARD in json.dumps(span)]
    for span in unmasked:
        print(f"{span['name']}: {span['attributes']}")
    print(f"{len(unmasked)} of {len(cases)} spans have a whole card number")
    return bool(unmasked)


sys.exit(int(check_bug()))
