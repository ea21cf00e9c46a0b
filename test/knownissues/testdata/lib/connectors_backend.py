"""An OTLP/HTTP backend whose responses a test chooses."""
from __future__ import annotations
import collections, http.server, threading
from typing import Any, Callable


def read_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte, offset = data[offset], offset + 1
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            return value, offset


def list_fields(data: bytes, number: int) -> list[Any]:
    """Returns the values of the length-delimited protobuf field with this number."""
    values, offset = [], 0
    while offset < len(data):
        tag, offset = read_varint(data, offset)
        if tag & 7 == 0:
            _, offset = read_varint(data, offset)
        elif tag & 7 == 2:
            size, offset = read_varint(data, offset)
            if tag >> 3 == number:
                values.append(data[offset:offset + size])
            offset += size
        else:
            offset += 8 if tag & 7 == 1 else 4
    return values


def list_spans(request: Any) -> list[Any]:
    """Returns (trace_id, span_id) for each span of an ExportTraceServiceRequest."""
    return [(list_fields(span, 1)[0].hex(), list_fields(span, 2)[0].hex())
            for resource in list_fields(memoryview(request), 1) for scope in list_fields(resource, 2) for span in list_fields(scope, 2)]


class Backend:
    """choose_status(body) returns an HTTP status, or a status and a dictionary of headers. Status 200 stores the spans."""

    def __init__(self, port: int, choose_status: Callable[..., Any] = lambda body: 200) -> None:
        self.choose_status, self.lock = choose_status, threading.Lock()
        self.span_counts, self.status_counts = collections.Counter(), collections.Counter()
        backend = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                size = int(self.headers.get("Content-Length", 0))
                if len(body := self.rfile.read(size)) < size:
                    return
                status, headers = result if isinstance(result := backend.choose_status(body), tuple) else (result, {})
                backend.record_request(status, body)
                self.send_response(status)
                for name, value in {"Content-Length": "0", "Content-Type": "application/x-protobuf", **headers}.items():
                    self.send_header(name, value)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_: object) -> None:
                pass

        self.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def record_request(self, status: int, body: Any) -> None:
        spans = list_spans(body) if status == 200 else []
        with self.lock:
            self.status_counts[status] += 1
            self.span_counts.update(spans)

    def get_trace_ids(self) -> set[str]:
        with self.lock:
            return {trace_id for trace_id, _ in self.span_counts}
