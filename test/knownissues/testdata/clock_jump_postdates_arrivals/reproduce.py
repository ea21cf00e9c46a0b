#!/usr/bin/env python3
"""Both clocks of one follower jump 8 s ahead. With --control, only its wall clock does."""
from __future__ import annotations
from clocks_cluster import *
from clocks_traces import *


def run_scenario() -> bool:
    with Cluster(["--window=30s", "--bucket=10s"]) as cluster:
        nodes = cluster.start_nodes(5)
        leader = cluster.find_leader(nodes[0])
        faulty = next(node for node in reversed(nodes) if node is not leader)
        trace_id, arrival_time = send_root_span(leader)
        time.sleep(24)
        advance_clocks(faulty, 8)
        time.sleep(2.5)  # Heartbeats have shown the lead to the node by now.
        status, headers, body = faulty.send_spans([build_span(trace_id, "charge", 2, 1)])
        _, later_time = leader.store_flows(1, "later")
        if status != 200:
            log_message("the child span was not acknowledged:", status, body)
            return False
        child_time = int(headers["flowdedup-arrival-ms"]) / 1000
        log_message(f"child's arrival: +{child_time - arrival_time:.3f} s;",
                    f"arrival of a later request on the leader: +{later_time - arrival_time:.3f} s")
        is_torn = read_sealed_record(leader, trace_id, arrival_time)["span_count"] == 1
        # On a slow machine, the child span can be sent after its window.
        return child_time > later_time + 1 or is_torn and later_time < arrival_time + 29


run_main(run_scenario)
