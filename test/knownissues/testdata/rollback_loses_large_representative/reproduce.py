#!/usr/bin/env python3
"""Rolls one upgraded node back by the runbook while large representatives are being stored.
--control restarts that node with this release instead."""
from __future__ import annotations
import os, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until
from links_cluster import encode_field, encode_span

TRACE_COUNT, SPAN_COUNT, REQUEST_SPAN_COUNT, WINDOW_SECONDS = 60, 270_000, 30_000, 30
PLACEHOLDER_ID = int.from_bytes(b"placeholder-id-0", "big")


def replace_binary(node: Any, binary: str) -> None:
    node.stop_process()
    node.binary = binary
    node.start_process().wait_until_ready()


def send_protobuf(node: Any, spans: Sequence[Any]) -> None:
    resource = encode_field(1, encode_field(1, b"service.name") + encode_field(2, encode_field(1, b"batch")))
    body = encode_field(1, encode_field(1, resource) + encode_field(2, spans))
    wait_until(lambda: node.send_request(1, "POST", "/v1/traces", body, 20, {"Content-Type": "application/x-protobuf"})[0] == 200, 30, "acknowledgement")


def run_scenario() -> bool | None:
    old_binary, new_binary = os.environ["FLOWDEDUP_OLD"], os.environ["FLOWDEDUP"]
    requests = [b"".join(encode_span(PLACEHOLDER_ID, first + number, 1, "item") for number in range(REQUEST_SPAN_COUNT)) for first in range(2, SPAN_COUNT, REQUEST_SPAN_COUNT)]
    with Cluster(window=WINDOW_SECONDS, bucket=5, lookback=10) as cluster:
        nodes = cluster.start_nodes(3, binary=old_binary, options=["--shards=3", "--memory-budget=3GiB", "--disk-budget=8GiB"])
        nodes[0].wait_until_sealed()
        replace_binary(nodes[1], new_binary)
        nodes[1].require_command("status", "--wait")
        trace_ids = [os.urandom(16) for _ in range(TRACE_COUNT)]
        send_protobuf(nodes[0], b"".join(encode_span(int.from_bytes(trace_id, "big"), 1, 0, "job-" + trace_id.hex()) for trace_id in trace_ids))
        opening_time = time.time()
        for index, trace_id in enumerate(trace_ids):
            for request in requests:
                send_protobuf(nodes[index % 3], request.replace(PLACEHOLDER_ID.to_bytes(16, "big"), trace_id))
        log_message(f"acknowledged {TRACE_COUNT} traces in {time.time() - opening_time:.1f} s")
        if time.time() > opening_time + WINDOW_SECONDS - 1:
            raise HarnessError("the spans were not sent within the window")
        count_records = lambda: sum(bucket["flow_count"] + bucket["incomplete_count"] for bucket in nodes[0].list_buckets())
        wait_until(count_records, 90, "the first record")
        log_message(f"{count_records()} records are stored; restarting n1")
        replace_binary(nodes[1], new_binary if "--control" in sys.argv else old_binary)
        log_message(f"{count_records()} records are stored; n1 is ready")
        nodes[0].wait_until_sealed(opening_time * 1000)

        def count_missing_flows(description: str) -> int:
            stored = {record["trace_id"] for record in nodes[0].list_records("flows")}
            missing = [trace_id.hex() for trace_id in trace_ids if trace_id.hex() not in stored]
            buckets = nodes[0].list_buckets()
            log_message(f"{description}: {len(missing)} of {TRACE_COUNT} flows have no representative; buckets:",
                        [(bucket["state"], bucket["trace_count"], bucket["flow_count"], bucket["may_have_lost_spans"]) for bucket in buckets if bucket["trace_count"]],
                        "health:", nodes[0].read_api("/status")["health"], "explain:", missing and nodes[0].run_command("explain", missing[0]))
            return len(missing)

        missing_count = count_missing_flows("after sealing")
        if missing_count:
            time.sleep(max(opening_time + 126 - time.time(), 0))
            count_missing_flows("after the deadline")
            for node in nodes:
                replace_binary(node, new_binary)
                node.run_command("status", "--wait")
            time.sleep(15)
            count_missing_flows("after a complete upgrade")
        return missing_count > 0


run_main(run_scenario)
