#!/usr/bin/env python3
"""The metadata leader is cut off for 3.5 s while a client with a 3 s timeout exports to it. With --control, nothing is cut off."""
from __future__ import annotations
from clocks_cluster import *
from clocks_traces import *


def isolate_node(node: Node) -> None:
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip partition {\nchain output {\ntype filter hook output priority 0\n"
                   f"meta skgid {43000 + node.index} ip daddr != {node.host} ip daddr != 127.0.0.1 meta mark set 1\n}}\n"
                   "chain input {\ntype filter hook input priority 0\n"
                   f"meta mark 1 drop\nip daddr {node.host} drop\nip saddr {node.host} drop\n}}\n}}\n")


def run_scenario() -> bool:
    with Cluster(["--window=30s", "--bucket=10s"]) as cluster:
        nodes = cluster.start_nodes(5)
        isolated = cluster.find_leader(nodes[0])
        healthy = next(node for node in reversed(nodes) if node is not isolated)
        trace_id, arrival_time = send_root_span(healthy)
        if not IS_CONTROL:
            isolate_node(isolated)
        log_message("status of the child span:", isolated.send_spans([build_span(trace_id, "charge", 2, 1)], timeout=3)[::2])
        time.sleep(0.5)
        subprocess.check_call(["nft", "flush", "ruleset"])
        record = read_sealed_record(healthy, trace_id, arrival_time)
        log_message("a node was marked down:", any("is_down=true" in node.read_log() for node in nodes))
        return record["span_count"] == 1 and record["new"]


run_main(run_scenario)
