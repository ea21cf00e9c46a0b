"""Runs $OTELCOL with the unchanged deploy/collector/agent.yaml, and sends it 10 distinct flows a second."""
from __future__ import annotations
import http.client, os, shutil, threading, time
from typing import Any
from clocks_cluster import build_span, encode_request, send_http_request, wait_until


class Agent:
    def __init__(self, cluster: Any, node: Any) -> None:
        self.cluster, self.trace_ids, self.is_sending = cluster, [], True
        self.copy_credentials()
        cluster.start_helper("agent", [os.environ["OTELCOL"], "--config", os.environ["FLOWDEDUP_SOURCE"] + "/deploy/collector/agent.yaml"], env={
            **os.environ, "FLOWDEDUP_ENDPOINT": f"{node.host}:{cluster.port}", "FLOWDEDUP_CREDENTIALS": f"{cluster.directory}/agent-credentials",
            "QUEUE_DIRECTORY": f"{cluster.directory}/queue", "OTLP_GRPC_ADDRESS": f"127.0.0.1:{cluster.port + 10}",
            "OTLP_HTTP_ADDRESS": f"127.0.0.1:{cluster.port + 11}"})
        threading.Thread(target=self.send_traces, daemon=True).start()
        wait_until(lambda: node.read_api("/stats")["spans_accepted"] > 10, 60, "the agent's first spans")

    def copy_credentials(self) -> None:
        shutil.copytree(f"{self.cluster.credentials}/ingest", f"{self.cluster.directory}/agent-credentials", dirs_exist_ok=True)

    def send_traces(self) -> None:
        while self.is_sending:
            trace_id, connection = os.urandom(16).hex(), http.client.HTTPConnection("127.0.0.1", self.cluster.port + 11, timeout=5)
            if send_http_request(connection, "POST", "/v1/traces", encode_request([build_span(trace_id, "operation-" + trace_id)]))[0] == 200:
                self.trace_ids.append(trace_id)
            time.sleep(0.1)

    def find_log_line(self, text: str) -> str | None:
        """Returns the end of the last line with text, or None."""
        with open(f"{self.cluster.directory}/agent.log") as log:
            return next((line.strip()[-330:] for line in reversed(log.readlines()) if text in line), None)
