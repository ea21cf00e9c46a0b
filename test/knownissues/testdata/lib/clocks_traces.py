"""Sends a trace in two parts around a pause or a clock jump, and reads its record."""
from __future__ import annotations
import os, signal, time
from clocks_cluster import IS_CONTROL, HarnessError, Node, build_span, log_message, wait_until
from clocks_process import CLOCK_MONOTONIC, CLOCK_REALTIME


def read_sealed_record(node: Node, trace_id: str, arrival_time: float) -> dict:
    node.wait_until_sealed(arrival_time)
    explanation = wait_until(lambda: node.read_api(f"/traces/{trace_id}/explanation"), 60, f"the explanation of {trace_id}")
    record = explanation["windows"][0]["records"][0]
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
