#!/usr/bin/env python3
"""Restores a backup that is older than the retention, with a longer retention option, and compares the marks of its buckets.
--control restores the same backup at once."""
from __future__ import annotations
import os, shutil, signal, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until

RETENTION_SECONDS = 75


def read_marks(node: Any, end_time: float) -> Any:
    buckets = [bucket for bucket in node.list_buckets() if parse_time(bucket["end"]) <= end_time]
    records = [record for record in node.list_records("flows") if parse_time(record["bucket"]) < end_time]
    return dict(records=len(records), may_have_lost_spans=sum(bucket["may_have_lost_spans"] for bucket in buckets),
                may_be_partial=sum(record["may_be_partial"] for record in records), new=sum(record["new"] for record in records),
                applied_tag_keys=[identity["tag_keys"][:1] for identity in node.read_api("/config")["applied"]])


def run_scenario() -> bool | None:
    with Cluster(window=1, bucket=2, lookback=2) as cluster:
        nodes = cluster.start_nodes(5, options=[f"--retention={RETENTION_SECONDS}s"])
        start_time = time.time()
        # A limited service tears ten traces, whose records get may_be_partial.
        nodes[0].require_command("services", "limit", "database", "--spans-per-second=0")
        time.sleep(1.5)
        for number in range(10):
            trace_id = os.urandom(16).hex()
            nodes[0].send_spans([build_span(trace_id, 1, 0, f"pay-{number}"), build_span(trace_id, 2, 1, "query", "database")])
        nodes[0].require_command("services", "reset", "database")
        nodes[0].require_command("config", "set", "--tag-keys", "region")
        time.sleep(5)
        # Two nodes that share a stream are destroyed, which marks buckets with may_have_lost_spans.
        for node in nodes:
            node.send_spans([build_span(os.urandom(16).hex(), 1, 0, f"refund-{node.id}")])
        lost, nodes = nodes[2:], nodes[:2]
        for node in lost:
            node.stop_process(signal.SIGKILL)
        nodes[0].require_command("node", "declare-lost", *[node.id for node in lost])
        nodes.append(cluster.add_node("n5", 5, options=nodes[0].options).start_process())
        nodes[0].require_command("status", "--wait")
        time.sleep(15)
        end_time = time.time() * 1000
        nodes[0].wait_until_sealed()
        before = read_marks(nodes[0], end_time)
        if not before["may_be_partial"] or not before["may_have_lost_spans"] or time.time() - start_time > RETENTION_SECONDS - 15:
            raise HarnessError(f"the setup lacks a mark or took too long: {before}")
        for node in nodes:
            node.send_signal(signal.SIGTERM)
        for node in nodes:
            node.process.wait()
        backup = cluster.back_up_nodes(nodes)
        time.sleep(0 if "--control" in sys.argv else RETENTION_SECONDS)
        for node in nodes:
            cluster.restore_node(node, backup)
            node.options = ["--retention=30d"]
            node.start_process()
        nodes[0].wait_until_ready()
        nodes[0].require_command("status", "--wait")
        after = read_marks(nodes[0], end_time)
        log_message("at the backup:    ", before)
        log_message("after the restore:", after)
        return any(after[field] < before[field] for field in ("may_have_lost_spans", "may_be_partial"))


run_main(run_scenario)
