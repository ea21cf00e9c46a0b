"""Runs flowdedup nodes as separate processes, each with its own wall clock, in a private network namespace. Requires root.

A node at address index i listens on 127.0.0.(10+i), on BASE_PORT (gRPC), +1 (HTTP), +2 (API) and +3 (peer).
"""
from __future__ import annotations
import datetime, http.client, json, os, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Self, Sequence
from clocks_process import ShiftedProcess

START_TIME, DAY = time.time(), 86400
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    pass


def run_main(function: Callable[[], Any]) -> None:
    """Runs function in a new network namespace. Exits 1 if it returns true, 0 if false, and 2 on an exception."""
    if not os.environ.get("CLOCKS_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-u", *sys.argv], {**os.environ, "CLOCKS_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        has_bug = function()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG SHOWN" if has_bug else "bug not shown")
    sys.exit(1 if has_bug else 0)


def log_message(*values: object) -> None:
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def wait_until(condition: Callable[[], Any], timeout: float, description: str, is_required: bool = True) -> Any:
    deadline = time.time() + timeout
    while not (result := condition()):
        if time.time() > deadline:
            if is_required:
                raise HarnessError(f"timeout after {timeout} s: {description}")
            return None
        time.sleep(0.2)
    return result


def build_span(trace_id: Any, name: str, number: int = 1, parent_number: int = 0) -> dict[str, Any]:
    return {"traceId": trace_id, "spanId": f"{number:016x}", "parentSpanId": f"{parent_number:016x}" if parent_number else "",
            "name": name, "kind": 2, "startTimeUnixNano": "1000", "endTimeUnixNano": "2000000"}


def encode_request(spans: Sequence[Any]) -> Any:
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "checkout"}}]}
    return json.dumps({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]})


def send_http_request(connection: Any, method: str, path: str, body: Any = None, headers: dict[str, str] | None = None) -> tuple[int, Any, bytes]:
    """Returns (status, headers, body). Status 0 means not connected, and -1 an unknown outcome."""
    status = 0
    try:
        connection.connect()
        status = -1
        connection.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        return response.status, response.headers, response.read()
    except (OSError, http.client.HTTPException) as error:
        return status, {}, str(error).encode()
    finally:
        connection.close()


class Node:
    def __init__(self, cluster: Cluster, node_id: str, index: int, seeds: Sequence[Any] = (0, 1, 2), options: Sequence[str] = ()) -> None:
        self.cluster, self.id, self.index, self.seeds, self.options = cluster, node_id, index, list(seeds), list(options)
        self.directory, self.process, self.wall_offset, self.log_output = f"{cluster.directory}/{node_id}", None, 0, None

    @property
    def host(self) -> str:
        return f"127.0.0.{10 + self.index}"

    def start_process(self) -> Any:
        port, seeds = self.cluster.port, ",".join(f"127.0.0.{10 + seed}:{self.cluster.port + 3}" for seed in self.seeds)
        security = [f"--credentials={self.directory}-credentials"] if self.cluster.credentials else []
        # The group ID identifies the node's outgoing connections in nft rules.
        self.process = ShiftedProcess(
            [os.environ["FLOWDEDUP"], "serve", f"--id={self.id}", f"--machine=machine-{self.id}", f"--data-dir={self.directory}", f"--seeds={seeds}",
             f"--otlp-grpc={self.host}:{port}", f"--otlp-http={self.host}:{port + 1}", f"--api={self.host}:{port + 2}", f"--peer={self.host}:{port + 3}",
             "--memory-budget=512MiB", "--disk-budget=2GiB", *security, *self.cluster.settings, *self.options], self.wall_offset,
            stdout=self.log_output or open(self.directory + ".log", "a"), stderr=subprocess.STDOUT, group=43000 + self.index,
            env={**os.environ, "GOMAXPROCS": "2"})
        return self

    def set_wall_offset(self, seconds: float) -> None:
        self.wall_offset = seconds
        if self.is_running():
            self.process.set_offset(seconds)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def copy_credentials(self) -> None:
        shutil.copytree(f"{self.cluster.credentials}/node", f"{self.directory}-credentials", dirs_exist_ok=True)

    def read_log(self) -> str:
        return open(self.directory + ".log").read()

    def send_request(self, port_offset: int, method: str, path: str, body: Any = None, timeout: float = 10) -> Any:
        port = self.cluster.port + port_offset
        if not self.cluster.credentials:
            return send_http_request(http.client.HTTPConnection(self.host, port, timeout=timeout), method, path, body)
        token = open(f"{self.cluster.credentials}/{'ingest' if port_offset == 1 else 'admin'}/token").read()
        context = ssl.create_default_context(cafile=f"{self.cluster.credentials}/admin/ca.crt")
        connection = http.client.HTTPSConnection(self.host, port, timeout=timeout, context=context)
        return send_http_request(connection, method, path, body, {"Authorization": "Bearer " + token})

    def get_probe_status(self, path: str) -> int:
        return self.send_request(2, "GET", path, timeout=2)[0]

    def wait_until_ready(self, timeout: float = 60, path: str = "/readyz", is_required: bool = True) -> Any:
        return wait_until(lambda: self.get_probe_status(path) == 200, timeout, f"{path} of {self.id}", is_required)

    def read_api(self, path: str, is_ndjson: bool = False, timeout: float = 12) -> Any:
        status, _, body = self.send_request(2, "GET", "/api/v1" + path, timeout=timeout)
        if status == 200:
            return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)

    def read_metrics(self) -> dict[str, float]:
        status, _, body = self.send_request(2, "GET", "/metrics")
        lines = body.decode().splitlines() if status == 200 else []
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if not line.startswith("#")}

    def send_spans(self, spans: Sequence[Any], timeout: float = 10) -> Any:
        return self.send_request(1, "POST", "/v1/traces", encode_request(spans), timeout)

    def store_flows(self, flow_count: int, prefix: str = "operation") -> tuple[list[str], float]:
        """Sends flow_count traces with distinct names. Returns their IDs and their arrival time in seconds."""
        trace_ids = [os.urandom(16).hex() for _ in range(flow_count)]
        status, headers, body = self.send_spans([build_span(trace_id, f"{prefix}-{index}") for index, trace_id in enumerate(trace_ids)])
        if status != 200:
            raise HarnessError(f"the export to {self.id} returned {status}: {body}")
        return trace_ids, int(headers["flowdedup-arrival-ms"]) / 1000

    def count_stored_traces(self, trace_ids: Sequence[Any]) -> int:
        def read_trace_status(trace_id: Any) -> int | None:
            status = self.send_request(2, "GET", f"/api/v1/traces/{trace_id}")[0]
            return status if status in (200, 404) else None
        return sum(wait_until(lambda: read_trace_status(trace_id), 60, f"trace {trace_id}") == 200 for trace_id in trace_ids)

    def run_command(self, *arguments: Any, timeout: float = 60) -> Any:
        """Runs a client command against this node. Returns (exit code or None after the timeout, output)."""
        environment = {**os.environ, "FLOWDEDUP_API": f"{self.host}:{self.cluster.port + 2}"}
        if self.cluster.credentials:
            environment["FLOWDEDUP_CREDENTIALS"] = f"{self.cluster.credentials}/admin"
        try:
            result = subprocess.run([os.environ["FLOWDEDUP"], *arguments], text=True, timeout=timeout, stdout=subprocess.PIPE,
                                    stderr=subprocess.STDOUT, env=environment)
            return result.returncode, result.stdout.strip()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode().strip()

    def require_command(self, *arguments: Any, timeout: float = 60) -> str:
        code, output = self.run_command(*arguments, timeout=timeout)
        if code != 0:
            raise HarnessError(f"{arguments} on {self.id} returned {code}: {output}\n{self.describe_status()}")
        return output

    def describe_status(self) -> str:
        status = self.read_api("/status") or {}
        return (f"{status.get('health')} time={status.get('time')} leader={status.get('leader')} lag={status.get('decision_lag_seconds')} "
                f"{[(node['id'], node['state']) for node in status.get('nodes', [])]} {[problem['description'] for problem in status.get('problems', [])]}")

    def get_time_error(self) -> float:
        """Returns cluster time minus the machine's time, in seconds."""
        status = wait_until(lambda: (status := self.read_api("/status")) and status.get("leader") and status, 60, f"a leader on {self.id}")
        return parse_time(status["time"]) - time.time()

    def list_buckets(self, query: str = "") -> list[Any]:
        return (self.read_api("/buckets" + query) or {"buckets": []})["buckets"]

    def wait_until_sealed(self, cluster_time: float, timeout: float = 130, is_required: bool = True) -> Any:
        return wait_until(lambda: any(bucket["state"] == "sealed" and parse_time(bucket["end"]) > cluster_time for bucket in self.list_buckets()),
                          timeout, f"sealing on {self.id}", is_required)


class Cluster:
    def __init__(self, settings: Any = ("--window=2s", "--bucket=5s", "--lookback=10s")) -> None:
        self.port, self.directory = int(os.environ["BASE_PORT"]), tempfile.mkdtemp(prefix="clocks")
        self.settings, self.nodes, self.credentials, self.helpers = list(settings), [], None, []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if exited := {node.id: node.process.poll() for node in self.nodes if node.process and not node.is_running()}:
            log_message("exit codes:", exited)
        for process in self.helpers + [node.process for node in self.nodes if node.process]:
            process.kill()
            process.wait()
        if target := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(target, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", target)
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_credentials(self, *options: str) -> None:
        self.credentials = f"{self.directory}/credentials"
        hosts = ",".join(f"127.0.0.{10 + index}" for index in range(10))
        subprocess.run([os.environ["FLOWDEDUP"], "credentials", "create", self.credentials, "--hosts", hosts, *options], check=True, capture_output=True)

    def add_node(self, node_id: str, index: int, **keywords: Any) -> Node:
        self.nodes.append(Node(self, node_id, index, **keywords))
        if self.credentials:
            self.nodes[-1].copy_credentials()
        return self.nodes[-1]

    def start_nodes(self, node_count: int, wall_offsets: Any = None, **keywords: Any) -> list[Any]:
        nodes = [self.add_node(f"n{index}", index, **keywords) for index in range(node_count)]
        for index, node in enumerate(nodes):
            node.set_wall_offset((wall_offsets or {}).get(index, 0))
            node.start_process()
        nodes[0].require_command("init")
        for node in nodes:
            node.wait_until_ready()
        nodes[0].require_command("status", "--wait")
        return nodes

    def find_leader(self, node: Node) -> Node | None:
        leader_id = wait_until(lambda: (node.read_api("/status") or {}).get("leader"), 60, "a metadata leader")
        return next(other for other in self.nodes if other.id == leader_id and other.is_running())

    def start_helper(self, name: str, arguments: Any, **keywords: Any) -> Any:
        self.helpers.append(subprocess.Popen(arguments, stdout=open(f"{self.directory}/{name}.log", "a"), stderr=subprocess.STDOUT, **keywords))
        return self.helpers[-1]
