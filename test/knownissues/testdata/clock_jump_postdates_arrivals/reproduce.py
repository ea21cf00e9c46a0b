#!/usr/bin/env python3
"""Both clocks of one follower jump 8 s ahead. With --control, only its wall clock does."""
from __future__ import annotations
import os, sys
from clocks_cluster import *
from clocks_process import CLOCK_MONOTONIC, CLOCK_REALTIME


def read_sealed_record(node: Node, trace_id: str, arrival_time: float) -> dict:
    node.wait_until_sealed(arrival_time)
    record = node.read_api(f"/traces/{trace_id}/explanation")["windows"][0]["records"][0]
    log_message("sealed", {key: record[key] for key in ("span_count", "complete", "new", "may_be_partial")})
    return record


def send_root_span(node: Node) -> tuple[str, float]:
    """Sends a whole trace of the flow, and the root of another. Returns the latter's ID and its arrival time in seconds."""
    whole_id, trace_id = os.urandom(16).hex(), os.urandom(16).hex()
    status, headers, body = node.send_spans([build_span(whole_id, "checkout"), build_span(whole_id, "charge", 2, 1), build_span(trace_id, "checkout")])
    if status != 200:
        raise HarnessError(f"the export to {node.id} returned {status}: {body}")
    return trace_id, int(headers["flowdedup-arrival-ms"]) / 1000


def advance_clocks(node: Node, seconds: int) -> None:
    """Advances the wall clock and, unless IS_CONTROL, the monotonic clock. The process is stopped so that both change together."""
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    node.process.set_offset(seconds, CLOCK_REALTIME)
    node.process.set_offset(0 if IS_CONTROL else seconds, CLOCK_MONOTONIC)
    node.process.send_signal(signal.SIGCONT)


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
        log_message(f"child's arrival: +{int(headers['flowdedup-arrival-ms']) / 1000 - arrival_time:.3f} s;",
                    f"arrival of a later request on the leader: +{later_time - arrival_time:.3f} s")
        if later_time > arrival_time + 29:
            raise HarnessError("the child span was sent too late")
        return read_sealed_record(leader, trace_id, arrival_time)["span_count"] == 1


run_main(run_scenario)
