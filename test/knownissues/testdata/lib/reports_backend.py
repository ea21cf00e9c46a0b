"""An OTLP/HTTP backend that records the span names marker-N- of the requests that it accepts, and a Collector launcher."""
from __future__ import annotations
import http.server, json, os, re, socket, threading
from typing import Any, Callable

from reports_cluster import wait_until


def start_backend(port: int, get_status: Callable[..., Any]) -> Any:
    """get_status maps a request's size to an HTTP status. Returns the set of accepted markers and the list of (status, size)."""
    markers, requests = set(), []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(self, *_: object) -> None:
            pass

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            status = get_status(len(body))
            requests.append((status, len(body)))
            if status == 200:
                markers.update(re.findall(rb"marker-\d+-", body))
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    return markers, requests


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_collector(cluster: Any, config_text: str, port: int, environment: dict[str, str] | None = None) -> None:
    """Returns once the Collector listens on port."""
    cluster.start_process([os.environ["OTELCOL"], "--config", cluster.write_file("collector.yaml", config_text)], "collector", environment)
    wait_until(lambda: is_listening(port), 30, "Collector")


def build_relay_config(port: int, backend_port: int) -> str:
    """The Collector has no queue, so it returns the backend's answers to its client."""
    return json.dumps({
        "receivers": {"otlp": {"protocols": {"grpc": {"endpoint": f"127.0.0.1:{port}"}}}},
        "exporters": {"otlp_http": {"endpoint": f"http://127.0.0.1:{backend_port}", "compression": "none", "sending_queue": {"enabled": False}}},
        "service": {"telemetry": {"metrics": {"level": "none"}}, "pipelines": {"traces": {"receivers": ["otlp"], "exporters": ["otlp_http"]}}}})
