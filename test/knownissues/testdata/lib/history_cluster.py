"""Runs flowdedup nodes in a private network namespace, on 127.0.0.(10+index). Requires root, ip and nft."""
from __future__ import annotations
import datetime, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time
from typing import Any, Self, Sequence

def enter_namespace() -> None:
    if not os.environ.get("HISTORY_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HISTORY_NAMESPACE": "1"})
    subprocess.check_call(["ip", "link", "set", "lo", "up"])

def parse_time(text: str) -> int:
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)

class Cluster:
    def __init__(self, node_count: int, window: int = 2, bucket: int = 5, lookback: int = 10) -> None:
        self.node_count, self.port = node_count, int(os.environ["BASE_PORT"])
        self.directory, self.processes = tempfile.mkdtemp(prefix="history"), {}
        self.settings = [f"--window={window}s", f"--bucket={bucket}s", f"--lookback={lookback}s"]
    def __enter__(self) -> Self:
        for index in range(self.node_count):
            self.start_node(index)
        deadline = time.time() + 40
        while any(self.call_node(index, 2, "GET", "/readyz")[0] != 200 for index in range(self.node_count)):
            if time.time() > deadline:
                self.__exit__(); print("the cluster is not ready after 40 s"); sys.exit(2)
            time.sleep(0.2)
        return self
    def __exit__(self, *_: object) -> None:
        for index in self.processes:
            self.kill_node(index)
        shutil.rmtree(self.directory, ignore_errors=True)
    def start_node(self, index: int) -> None:
        host, port = f"127.0.0.{10 + index}", self.port
        seeds = ",".join(f"127.0.0.{10 + seed}:{port + 3}" for seed in range(3))
        # The group ID identifies the node's outgoing connections in nft rules.
        self.processes[index] = subprocess.Popen([os.environ["FLOWDEDUP"], "serve", f"--id=n{index}", f"--machine=m{index}",
            f"--data-dir={self.directory}/n{index}", f"--seeds={seeds}", f"--otlp-grpc={host}:{port}", f"--otlp-http={host}:{port + 1}",
            f"--api={host}:{port + 2}", f"--peer={host}:{port + 3}", "--memory-budget=512MiB", "--disk-budget=1GiB", *self.settings],
            stdout=open(f"{self.directory}/n{index}.log", "a"), stderr=subprocess.STDOUT, group=41000 + index, env={**os.environ, "GOMAXPROCS": "2"})
    def kill_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.processes[index].send_signal(signal_number); self.processes[index].wait()
    def isolate_node(self, index: int, incoming: bool = True, outgoing: bool = True) -> None:
        host, peer = f"127.0.0.{10 + index}", self.port + 3
        rules = f"meta skgid {41000 + index} ip daddr != {host} tcp dport {peer} ct mark set 1\n" if outgoing else ""
        rules += f"meta skgid != {41000 + index} ip daddr {host} tcp dport {peer} ct mark set 1\n" if incoming else ""
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
            input="table ip history {\nchain output {\ntype filter hook output priority 0\n" + rules + "}\nchain input {\ntype filter hook input priority 0\nct mark 1 drop\n}\n}\n")
    def restore_network(self) -> None:
        subprocess.check_call(["nft", "delete", "table", "ip", "history"])
    def call_node(self, index: int, port_offset: int, method: str, path: str, body: Any = None, timeout: float = 10) -> tuple[int, Any, bytes]:
        """Returns (status, headers, body). Status 0 means not connected, and -1 an unknown outcome."""
        connection, status = http.client.HTTPConnection(f"127.0.0.{10 + index}", self.port + port_offset, timeout=timeout), 0
        try:
            connection.connect(); status = -1
            connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        except (OSError, http.client.HTTPException):
            return status, {}, b""
        finally:
            connection.close()
    def read_api(self, index: int, path: str, is_ndjson: bool = False, timeout: float = 10) -> Any:
        status, _, body = self.call_node(index, 2, "GET", "/api/v1" + path, timeout=timeout)
        if status == 200:
            return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)
    def send_spans(self, index: int, spans: Sequence[Any]) -> Any:
        """Each of spans is (trace_id, span_id, parent_id, service, name, link_targets)."""
        return self.call_node(index, 1, "POST", "/v1/traces", {"resourceSpans": [
            {"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": service}}]}, "scopeSpans": [{"spans": [
                {"traceId": span[0], "spanId": span[1], "parentSpanId": span[2], "name": span[4], "startTimeUnixNano": "1000", "endTimeUnixNano": "2000000",
                 "links": [{"traceId": target, "spanId": "0" * 15 + "1"} for target in span[5]]} for span in spans if span[3] == service]}]}
            for service in {span[3] for span in spans}]})
