#!/usr/bin/env python3
"""The export endpoint answers every request with 200 and an HTML page, as the port of Jaeger's UI does. Then an OTLP backend
replaces it. --control sends that page with status 404."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from connectors_cluster import *
from connectors_backend import Backend
import http.server, threading


class PageHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(404 if IS_CONTROL else 200)
        self.send_header("Content-Type", "text/html; charset=utf-8")
        self.end_headers()
        self.wfile.write(b"<!doctype html><title>Traces</title>")

    def log_message(self, *_: object) -> None:
        pass


page_server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 5), PageHandler)
threading.Thread(target=page_server.serve_forever, daemon=True).start()
with Cluster(flags=[f"--export-endpoint=http://127.0.0.1:{BASE_PORT + 5}"]) as cluster:
    cluster.send_request(build_request("checkout", [build_span(new_trace_id(), f"operation-{number}") for number in range(50)]))
    stored_ids = {record["trace_id"] for record in cluster.read_sealed_records()}
    time.sleep(8)
    print("metrics:", cluster.read_export_metrics(), "health:", cluster.read_json("/api/v1/status")["health"])
    page_server.shutdown()
    page_server.server_close()
    backend = Backend(BASE_PORT + 5)
    wait_until(lambda: stored_ids <= backend.get_trace_ids(), 30)
missing_ids = stored_ids - backend.get_trace_ids()
print(f"stored: {len(stored_ids)}, never exported: {len(missing_ids)}")
sys.exit(1 if missing_ids else 0)
