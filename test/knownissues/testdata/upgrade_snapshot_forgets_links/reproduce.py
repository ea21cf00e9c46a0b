#!/usr/bin/env python3
"""Makes a node of the first release receive shard snapshots from upgraded leaders while links to older repeats wait. No node is rolled back.
By default, the last old node of three restarts with an empty disk. With --reboot, five nodes are upgraded by the runbook, and the
third is down for 26 s. --control keeps the disk, or starts the third node at once."""
from __future__ import annotations
import os, shutil, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, run_main

LINK_COUNT, LINK_AGE_SECONDS, DOWNTIME_SECONDS = 300, 70, 26
is_control, has_reboot = "--control" in sys.argv, "--reboot" in sys.argv


def replace_binary(node: Any, binary: str, downtime: float = 0, is_emptied: bool = False) -> None:
    node.stop_process()
    time.sleep(downtime)
    if is_emptied:
        shutil.rmtree(node.directory)
    node.binary = binary
    node.start_process().wait_until_ready()
    node.require_command("status", "--wait")


def send_spans(node: Any, spans: Sequence[Any]) -> None:
    if node.send_spans(spans)[0] != 200:
        raise HarnessError("a request is not acknowledged")


def run_scenario() -> bool | None:
    old_binary, new_binary = os.environ["FLOWDEDUP_OLD"], os.environ["FLOWDEDUP"]
    with Cluster(window=2, bucket=20, lookback=80) as cluster:
        nodes = cluster.start_nodes(5 if has_reboot else 3, binary=old_binary, options=["--shards=40"] * has_reboot)
        links = {os.urandom(16).hex(): os.urandom(16).hex() for _ in range(LINK_COUNT)}
        time.sleep((10.5 - time.time()) % cluster.bucket)  # The sources then open at the start of a bucket, and wait for 64 s.
        send_spans(nodes[0], [build_span(os.urandom(16).hex(), 1, 0, "publish")])
        time.sleep(0.05)
        send_spans(nodes[0], [build_span(target, 1, 0, "publish") for target in links.values()])
        target_time = time.time()
        nodes[0].wait_until_sealed()
        for node in nodes[:2]:
            replace_binary(node, new_binary)
        if time.time() > target_time + LINK_AGE_SECONDS:
            raise HarnessError(f"the first two upgrades took over {LINK_AGE_SECONDS} s")
        time.sleep(target_time + LINK_AGE_SECONDS - time.time())
        send_spans(nodes[0], [build_span(source, 1, 0, "consume-" + source, links=[target]) for source, target in links.items()])
        source_time = time.time() * 1000
        time.sleep(8)
        if has_reboot:
            replace_binary(nodes[2], new_binary, 0 if is_control else DOWNTIME_SECONDS)
            replace_binary(nodes[3], new_binary)
        else:
            replace_binary(nodes[2], old_binary, is_emptied=not is_control)

        def count_missing_targets(description: str) -> int:
            nodes[0].wait_until_sealed(source_time)
            records = {record["trace_id"]: record for record in nodes[0].list_records("flows")}
            missing = [target for source, target in links.items() if target not in records[source]["trace_ids"]]
            log_message(f"{description}: {len(missing)} of {LINK_COUNT} groups of the sealed bucket lack their link target;",
                        f"readable by ID: {sum(nodes[0].read_api('/traces/' + target) is not None for target in missing)};",
                        f"marked buckets: {sum(bucket['may_have_lost_spans'] for bucket in nodes[0].list_buckets())}; health: {nodes[0].read_api('/status')['health']}")
            return len(missing)

        missing_count = count_missing_targets("after sealing")
        replace_binary(nodes[-1], new_binary)
        time.sleep(15)
        count_missing_targets("after the last node's upgrade")
        return missing_count > 0


run_main(run_scenario)
