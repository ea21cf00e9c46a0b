#!/usr/bin/env python3
"""Upgrades one of three nodes, and rolls it back by the runbook while links to older repeats wait for a nearer window.
--control restarts that node with this release instead of rolling it back."""
from __future__ import annotations
import os, shutil, signal, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until

LINK_COUNT, LINK_AGE_SECONDS = 48, 45


def replace_binary(node: Any, binary: str) -> None:
    node.stop_process()
    node.binary = binary
    node.start_process().wait_until_ready()
    node.require_command("status", "--wait")


def send_spans(node: Any, spans: Sequence[Any]) -> None:
    if node.send_spans(spans)[0] != 200:
        raise HarnessError("a request is not acknowledged")


def run_scenario() -> bool | None:
    old_binary, new_binary = os.environ["FLOWDEDUP_OLD"], os.environ["FLOWDEDUP"]
    with Cluster(window=2, bucket=5, lookback=60) as cluster:
        nodes = cluster.start_nodes(3, binary=old_binary)
        links = {os.urandom(16).hex(): os.urandom(16).hex() for _ in range(LINK_COUNT)}
        send_spans(nodes[0], [build_span(os.urandom(16).hex(), 1, 0, "publish")])
        time.sleep(0.05)
        send_spans(nodes[0], [build_span(target, 1, 0, "publish") for target in links.values()])
        target_time = time.time()
        nodes[0].wait_until_sealed()
        replace_binary(nodes[1], new_binary)
        time.sleep(target_time + LINK_AGE_SECONDS - time.time())
        send_spans(nodes[0], [build_span(source, 1, 0, "consume-" + source, links=[target]) for source, target in links.items()])
        source_time = time.time() * 1000
        time.sleep(10)
        replace_binary(nodes[1], new_binary if "--control" in sys.argv else old_binary)

        def count_missing_targets(description: str) -> int:
            nodes[0].wait_until_sealed(source_time)
            records = {record["trace_id"]: record for record in nodes[0].list_records("flows")}
            missing = [target for source, target in links.items() if target not in records[source]["trace_ids"]]
            log_message(f"{description}: {len(missing)} of {LINK_COUNT} groups of the sealed bucket lack their link target;",
                        f"readable by ID: {sum(nodes[0].read_api('/traces/' + target) is not None for target in missing)};",
                        f"marked buckets: {sum(bucket['may_have_lost_spans'] for bucket in nodes[0].list_buckets())}; health: {nodes[0].read_api('/status')['health']}")
            return len(missing)

        missing_count = count_missing_targets("after sealing")
        time.sleep(max(source_time / 1000 + 125 - time.time(), 0))
        count_missing_targets("after the deadline")
        for node in nodes:
            replace_binary(node, new_binary)
        time.sleep(10)
        count_missing_targets("after a complete upgrade")
        return missing_count > 0


run_main(run_scenario)
