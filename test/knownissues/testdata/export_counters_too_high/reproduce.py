#!/usr/bin/env python3
"""Compares flowdedup_export_rejected_traces_total and flowdedup_export_expired_traces_total with the traces that the backend lacks.
--control leaves out the backend's 503 answers, and the links between the expiring traces."""
from __future__ import annotations
import gzip, http.server, os, re, sys, threading, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, run_main, wait_until

TRACE_COUNT, INVALID_COUNT, is_control = 20, 3, "--control" in sys.argv
received, backend_state = set(), dict(is_down=False, failure_count=0 if is_control else 4, has_rejected=False)


class Backend(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        body = gzip.decompress(body) if self.headers["Content-Encoding"] == "gzip" else body
        markers, status = re.findall(rb"marker-\w+-", body), 200
        if backend_state["is_down"]:
            status = 503
        elif b"marker-invalid" in body:
            status, backend_state["has_rejected"] = 400, len(set(markers)) == 1
        elif markers and backend_state["has_rejected"] and backend_state["failure_count"]:
            status, backend_state["has_rejected"] = 503, False
            backend_state["failure_count"] -= 1
        else:
            received.update(markers)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 4), Backend)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        nodes = cluster.start_nodes(3, options=["--shards=1", "--retention=20s", f"--export-endpoint=http://127.0.0.1:{cluster.port + 4}"])

        def read_counter(name: str) -> Any:
            return sum(float(re.search(rf"^flowdedup_export_{name}_total (\S+)", node.send_request(2, "GET", "/metrics")[2].decode(), re.M)[1]) for node in nodes)

        def send_spans(spans: Sequence[Any]) -> None:
            if nodes[0].send_spans(spans)[0] != 200:
                raise HarnessError("a request is not acknowledged")

        send_spans([build_span(os.urandom(16).hex(), 1, 0, f"marker-{'invalid' * (index < INVALID_COUNT)}{index}-") for index in range(TRACE_COUNT)])
        wait_until(lambda: read_counter("traces"), 40, "the export")
        rejected_count = read_counter("rejected_traces")
        log_message(f"the backend has {len(received)} of {TRACE_COUNT} traces; rejected_traces_total: {rejected_count}")
        backend_state["is_down"] = True
        trace_ids = [os.urandom(16).hex() for _ in range(TRACE_COUNT)]
        send_spans([build_span(trace_id, 1, 0, f"marker-{trace_id}-", links=[] if is_control else trace_ids[:1]) for trace_id in trace_ids])
        wait_until(lambda: read_counter("expired_traces"), 70, "expiry")
        time.sleep(10)
        expired_count = read_counter("expired_traces")
        log_message(f"{TRACE_COUNT} traces expired while the backend was down; expired_traces_total: {expired_count}")
        return rejected_count != INVALID_COUNT or expired_count != TRACE_COUNT


run_main(run_scenario)
