"""Runs an OTLP/HTTP backend that accepts every request of the export."""
from __future__ import annotations
import http.server, os, threading

requests: list[bytes] = []


class Backend(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        requests.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def start_backend() -> str:
    """Returns the backend's URL."""
    port = int(os.environ["BASE_PORT"]) + 90
    http.server.ThreadingHTTPServer.request_queue_size = 128
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Backend).serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def list_undelivered(trace_ids: set[str]) -> list[str]:
    received = b"".join(requests)
    # An ID followed by span ID 1 and the name field is a span's, not a link's.
    return [value for value in trace_ids if bytes.fromhex(f"{value}1208{1:016x}2a") not in received]
