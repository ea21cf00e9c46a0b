"""Runs $PROMETHEUS (default: prometheus) with deploy/prometheus/alerts.yaml, on 127.0.0.1 and BASE_PORT+9."""
from __future__ import annotations
import http.client, json, os, shutil, subprocess, urllib.parse
from typing import Any
from clocks_cluster import send_http_request, wait_until
from clocks_process import ShiftedProcess


class Prometheus:
    def __init__(self, cluster: Any, nodes_by_job: Any, wall_offset: float = 0) -> None:
        self.port, jobs = cluster.port + 9, []
        for name, nodes in nodes_by_job.items():
            jobs.append({"job_name": name, "static_configs": [{"targets": [f"{node.host}:{cluster.port + 2}" for node in nodes]}]})
            if cluster.credentials:
                jobs[-1].update(scheme="https", tls_config={"ca_file": f"{cluster.credentials}/metrics/ca.crt"},
                                authorization={"credentials_file": f"{cluster.credentials}/metrics/token"})
        with open(f"{cluster.directory}/prometheus.yaml", "w") as output:
            json.dump({"global": {"scrape_interval": "5s", "evaluation_interval": "5s"}, "scrape_configs": jobs,
                       "rule_files": [os.environ["FLOWDEDUP_SOURCE"] + "/deploy/prometheus/alerts.yaml"]}, output)
        self.process = ShiftedProcess(
            [os.environ.get("PROMETHEUS") or shutil.which("prometheus"), f"--config.file={cluster.directory}/prometheus.yaml",
             f"--storage.tsdb.path={cluster.directory}/prometheus", f"--web.listen-address=127.0.0.1:{self.port}"],
            wall_offset, stdout=open(f"{cluster.directory}/prometheus.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "GOMAXPROCS": "2"})
        cluster.helpers.append(self.process)
        wait_until(lambda: self.run_query("flowdedup_ready"), 60, "the first scrape")

    def run_query(self, expression: str) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=10)
        status, _, body = send_http_request(connection, "GET", "/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
        return json.loads(body)["data"]["result"] if status == 200 else None

    def list_alerts(self, state: str = "firing") -> list[str]:
        return sorted({series["metric"]["alertname"] for series in self.run_query(f'ALERTS{{alertstate=~"{state}"}}')})
