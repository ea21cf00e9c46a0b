"""Runs a Collector with deploy/collector/agent.yaml, and a DNS server that resolves the cluster's name to its nodes."""
from __future__ import annotations
import os, socket, struct, threading
from typing import Any, Sequence
from connectors_cluster import BASE_PORT, CLUSTER_NAME, call_http, wait_until

DNS_PORT = BASE_PORT + 4


def start_dns_server(addresses: Sequence[str]) -> None:
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", DNS_PORT))

    def serve_queries() -> None:
        while True:
            query, client = server.recvfrom(1500)
            question = query[12:query.index(0, 12) + 5]
            answers = addresses if question[-4:-2] == b"\0\1" else []
            records = b"".join(b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 30, 4) + socket.inet_aton(address) for address in answers)
            server.sendto(query[:2] + struct.pack(">HHHHH", 0x8580, 1, len(answers), 0, 0) + question + records, client)

    threading.Thread(target=serve_queries, daemon=True).start()


class Agent:
    """With uses_dns, the only override of the exporter is the address of the DNS server. Otherwise it sends to node 0."""

    def __init__(self, cluster: Any, index: int = 0, uses_dns: bool = False, client: str = "ingest", overrides: Any = ()) -> None:
        self.cluster, self.name, self.client, self.http_port = cluster, f"agent{index}", client, BASE_PORT + 6 + 2 * index
        self.overrides = ["service.telemetry.metrics.level=none", *overrides]
        if uses_dns:
            self.overrides.append(f"exporters.otlp_grpc.endpoint=dns://127.0.0.1:{DNS_PORT}/{CLUSTER_NAME}:{BASE_PORT}")
        self.start_process()

    def start_process(self) -> None:
        self.process = self.cluster.start_process(self.name, [
            os.environ["OTELCOL"], f"--config={os.environ['FLOWDEDUP_SOURCE']}/deploy/collector/agent.yaml",
            *(f"--set={override}" for override in self.overrides)], {
            "FLOWDEDUP_ENDPOINT": f"{self.cluster.get_host(0)}:{BASE_PORT}",
            "FLOWDEDUP_CREDENTIALS": f"{self.cluster.credentials}/{self.client}",
            "QUEUE_DIRECTORY": f"{self.cluster.directory}/{self.name}-queue",
            "OTLP_GRPC_ADDRESS": f"127.0.0.1:{self.http_port - 1}", "OTLP_HTTP_ADDRESS": f"127.0.0.1:{self.http_port}"})
        if not wait_until(lambda: self.send_request({}) == 200, 60):
            raise RuntimeError("the agent is not ready after 60 s: " + self.cluster.read_log(self.name)[-2000:])

    def send_request(self, request: Any) -> Any:
        return call_http("127.0.0.1", self.http_port, "POST", "/v1/traces", request)[0]
