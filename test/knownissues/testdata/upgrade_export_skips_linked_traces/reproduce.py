#!/usr/bin/env python3
"""Upgrades three nodes by the runbook while a slow backend receives linked traces. The backend accepts every request.
--control restarts the nodes with the first release instead."""
from __future__ import annotations
import http.server, gzip, os, random, re, sys, threading, time
from typing import Any, Sequence
from collections import Counter
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, run_main, wait_until

BUCKET_COUNT, FLOWS_PER_BUCKET, ATTRIBUTE_SIZE, RESPONSE_DELAY_SECONDS = 4, 72, 100_000, 3
received = Counter()


class Backend(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        body = gzip.decompress(body) if self.headers["Content-Encoding"] == "gzip" else body
        markers = [marker.decode() for marker in re.findall(rb"marker-([0-9a-f]{32})", body)]
        received.update(markers)
        time.sleep(RESPONSE_DELAY_SECONDS if markers else 0)
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()


def replace_binary(node: Any, binary: str) -> None:
    node.stop_process()
    node.binary = binary
    node.start_process().wait_until_ready()
    node.require_command("status", "--wait")


def send_spans(node: Any, spans: Sequence[Any]) -> None:
    if node.send_spans(spans, 30)[0] != 200:
        raise HarnessError("a request is not acknowledged")


def run_scenario() -> bool | None:
    old_binary = os.environ["FLOWDEDUP_OLD"]
    new_binary = old_binary if "--control" in sys.argv else os.environ["FLOWDEDUP"]
    with Cluster(window=2, bucket=5, lookback=120) as cluster:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", cluster.port + 4), Backend)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        nodes = cluster.start_nodes(3, binary=old_binary, options=["--shards=3", f"--export-endpoint=http://127.0.0.1:{cluster.port + 4}"])
        for node in nodes[:2]:
            replace_binary(node, new_binary)
        targets = []
        for _ in range(BUCKET_COUNT):
            targets += [os.urandom(16).hex() for _ in range(FLOWS_PER_BUCKET)]
            send_spans(nodes[0], [build_span(target, 1, 0, "publish-" + target) for target in targets[-FLOWS_PER_BUCKET:]])
            time.sleep(cluster.bucket)
        nodes[0].wait_until_sealed()
        random.shuffle(targets)
        sources = [os.urandom(16).hex() for _ in targets]
        send_spans(nodes[0], [build_span(source, 1, 0, "consume", links=[target], attributes={"body": f"marker-{source}-" + "x" * ATTRIBUTE_SIZE})
                              for source, target in zip(sources, targets)])
        wait_until(lambda: len(received) > 10, 60, "the first export")
        time.sleep(1.5 * RESPONSE_DELAY_SECONDS)
        log_message(f"{len(received)} of {len(sources)} linked traces are exported; restarting n2")
        replace_binary(nodes[2], new_binary)
        wait_until(lambda: len(received) == len(sources), 60, "the export", is_required=False)
        missing = [source for source in sources if source not in received]
        metrics = Counter()
        for node in nodes:
            for name, value in re.findall(r"^flowdedup_export_(\w+) (\S+)", node.send_request(2, "GET", "/metrics")[2].decode(), re.M):
                metrics[name] += float(value)
        log_message(f"{len(missing)} of {len(sources)} linked traces were never exported; of those, readable by ID:",
                    sum(nodes[0].read_api("/traces/" + source) is not None for source in missing), "health:", nodes[0].read_api("/status")["health"], dict(metrics))
        return len(missing) > 0


run_main(run_scenario)
