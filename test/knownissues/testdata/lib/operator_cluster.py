"""Runs flowdedup nodes as separate processes in a private network namespace. Requires root, unshare, ip and nft.

A node at address index i listens on 127.0.0.(10+i), on BASE_PORT (gRPC), +1 (HTTP), +2 (API) and +3 (peer).
"""
from __future__ import annotations
import datetime, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Self, Sequence

START_TIME = time.time()


class HarnessError(Exception):
    pass


def run_main(function: Callable[[], Any]) -> None:
    """Runs function in a new network namespace. Exits 1 if it returns true, 0 if false, and 2 on an exception."""
    if not os.environ.get("OPERATOR_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-u", *sys.argv], {**os.environ, "OPERATOR_NAMESPACE": "1"})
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


def parse_time(text: str) -> int:
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def wait_until(condition: Callable[[], Any], timeout: float, description: str, is_required: bool = True) -> Any:
    deadline = time.time() + timeout
    while not (result := condition()):
        if time.time() > deadline:
            if is_required:
                raise HarnessError(f"timeout after {timeout} s: {description}")
            return None
        time.sleep(0.2)
    return result


def build_span(trace_id: Any, number: int, parent_number: int, name: str, service: str = "checkout", links: Sequence[Any] = (), attributes: Any = None) -> dict[str, Any]:
    return dict(trace_id=trace_id, number=number, parent_number=parent_number, name=name, service=service, links=list(links), attributes=attributes or {})


def encode_json_request(spans: Sequence[Any]) -> Any:
    def encode_span(span: Any) -> Any:
        return {"traceId": span["trace_id"], "spanId": f"{span['number']:016x}", "name": span["name"], "kind": 2,
                "parentSpanId": f"{span['parent_number']:016x}" if span["parent_number"] else "",
                "startTimeUnixNano": "1000", "endTimeUnixNano": "2000000",
                "attributes": [{"key": key, "value": {"stringValue": value}} for key, value in span["attributes"].items()],
                "links": [{"traceId": target, "spanId": f"{1:016x}"} for target in span["links"]]}
    return json.dumps({"resourceSpans": [
        {"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": service}}]},
         "scopeSpans": [{"spans": [encode_span(span) for span in spans if span["service"] == service]}]}
        for service in sorted({span["service"] for span in spans})]})


class Node:
    def __init__(self, cluster: Cluster, node_id: str, index: int, seeds: Sequence[Any] = (0, 1, 2), options: Sequence[str] = (), binary: str | None = None, name: str | None = None) -> None:
        self.cluster, self.id, self.index, self.seeds, self.options = cluster, node_id, index, list(seeds), list(options)
        self.binary, self.name, self.process = binary or os.environ["FLOWDEDUP"], name or node_id, None
        self.directory = f"{cluster.directory}/{self.name}"

    @property
    def host(self) -> str:
        return f"127.0.0.{10 + self.index}"

    def start_process(self) -> Any:
        port, seeds = self.cluster.port, ",".join(f"127.0.0.{10 + seed}:{self.cluster.port + 3}" for seed in self.seeds)
        # The group ID identifies the node's outgoing connections in nft rules.
        self.process = subprocess.Popen(
            [self.binary, "serve", f"--id={self.id}", f"--machine=machine-{self.name}", f"--data-dir={self.directory}", f"--seeds={seeds}",
             f"--otlp-grpc={self.host}:{port}", f"--otlp-http={self.host}:{port + 1}", f"--api={self.host}:{port + 2}", f"--peer={self.host}:{port + 3}",
             "--memory-budget=512MiB", "--disk-budget=2GiB", *self.cluster.settings, *self.options],
            stdout=open(self.directory + ".log", "a"), stderr=subprocess.STDOUT, group=42000 + self.index, env={**os.environ, "GOMAXPROCS": "2"})
        return self

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number: int) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def read_log(self) -> str:
        return open(self.directory + ".log").read()

    def send_request(self, port_offset: int, method: str, path: str, body: Any = None, timeout: float = 10, headers: dict[str, str] | None = None) -> Any:
        """Returns (status, headers, body). Status 0 means not connected, and -1 an unknown outcome."""
        connection, status = http.client.HTTPConnection(self.host, self.cluster.port + port_offset, timeout=timeout), 0
        try:
            connection.connect()
            status = -1
            connection.request(method, path, body, {"Content-Type": "application/json", **(headers or {})})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        except (OSError, http.client.HTTPException):
            return status, {}, b""
        finally:
            connection.close()

    def get_probe_status(self, path: str) -> int:
        return self.send_request(2, "GET", path, timeout=2)[0]

    def wait_until_ready(self, timeout: float = 60, path: str = "/readyz", is_required: bool = True) -> Any:
        return wait_until(lambda: self.get_probe_status(path) == 200, timeout, f"{path} of {self.name}", is_required)

    def read_api(self, path: str, is_ndjson: bool = False, timeout: float = 12) -> Any:
        status, _, body = self.send_request(2, "GET", "/api/v1" + path, timeout=timeout)
        if status == 200:
            return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)

    def send_spans(self, spans: Sequence[Any], timeout: float = 10) -> Any:
        return self.send_request(1, "POST", "/v1/traces", encode_json_request(spans), timeout)

    def run_command(self, *arguments: Any, timeout: float = 60, binary: str | None = None) -> Any:
        """Runs a client command against this node. Returns (exit code or None after the timeout, output)."""
        try:
            result = subprocess.run([binary or os.environ["FLOWDEDUP"], *arguments], text=True, timeout=timeout, stdout=subprocess.PIPE,
                                    stderr=subprocess.STDOUT, env={**os.environ, "FLOWDEDUP_API": f"{self.host}:{self.cluster.port + 2}"})
            return result.returncode, result.stdout.strip()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode().strip()

    def require_command(self, *arguments: Any, timeout: float = 60) -> str:
        code, output = self.run_command(*arguments, timeout=timeout)
        if code != 0:
            raise HarnessError(f"{arguments} on {self.name} returned {code}: {output}\n{self.describe_status()}")
        return output

    def describe_status(self) -> str:
        status = self.read_api("/status") or {}
        return (f"{status.get('health')} leader={status.get('leader')} lag={status.get('decision_lag_seconds')} "
                f"{[(node['id'], node['state']) for node in status.get('nodes', [])]} {[problem['description'] for problem in status.get('problems', [])]}")

    def list_buckets(self) -> list[Any]:
        return (self.read_api("/buckets") or {"buckets": []})["buckets"]

    def find_emptied_nodes(self) -> list[str]:
        """Returns the nodes that `status` names for the first blocked group."""
        for problem in self.read_api("/status")["problems"]:
            if "run with empty, old or damaged disks" in problem["description"]:
                return problem["remedy"].split("declare-lost ")[1].split("`")[0].split()
        return []

    def declare_emptied_nodes_lost(self) -> None:
        # A later request can name further shards, whose nodes had not joined yet.
        while node_ids := wait_until(self.find_emptied_nodes, 20, "a remedy", is_required=False):
            code, output = self.run_command("node", "declare-lost", *node_ids)
            log_message("declare-lost:", output)
            # A group can recover between the two requests. Its nodes are then refused, and leave the remedy.
            has_recovered = "is running" in output and wait_until(
                lambda: self.find_emptied_nodes() != node_ids, 5, "another remedy", is_required=False)
            if code != 0 and not has_recovered:
                raise HarnessError(f"declare-lost of {node_ids} returned {code}: {output}\n{self.describe_status()}")

    def wait_until_sealed(self, time_ms: float | None = None, timeout: float = 130, is_required: bool = True) -> Any:
        time_ms = time_ms or time.time() * 1000
        return wait_until(lambda: any(bucket["state"] == "sealed" and parse_time(bucket["end"]) > time_ms for bucket in self.list_buckets()),
                          timeout, f"sealing on {self.name}", is_required)

    def list_records(self, route: str = "representatives") -> Any:
        records = []
        for bucket in wait_until(self.list_buckets, 30, "bucket list"):
            if bucket["flow_count"] + bucket["incomplete_count"]:
                records += wait_until(lambda: self.read_api(f"/buckets/{bucket['start']}/{route}", True), 30, f"{route} of {bucket['start']}")
        return records


class Cluster:
    def __init__(self, window: int = 2, bucket: int = 5, lookback: int = 10) -> None:
        self.port, self.directory, self.nodes = int(os.environ["BASE_PORT"]), tempfile.mkdtemp(prefix="operator"), []
        self.window, self.bucket, self.lookback = window, bucket, lookback
        self.settings = [f"--window={window}s", f"--bucket={bucket}s", f"--lookback={lookback}s"]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if exited := {node.name: node.process.poll() for node in self.nodes if node.process and not node.is_running()}:
            log_message("exit codes:", exited)
        for node in self.nodes:
            node.stop_process(signal.SIGKILL)
            if os.environ.get("LOG_DIRECTORY") and os.path.exists(node.directory + ".log"):
                os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
                shutil.copy(node.directory + ".log", os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def add_node(self, node_id: str, index: int, **keywords: Any) -> Node:
        self.nodes.append(Node(self, node_id, index, **keywords))
        return self.nodes[-1]

    def start_nodes(self, node_count: int, **keywords: Any) -> list[Any]:
        nodes = [self.add_node(f"n{index}", index, **keywords).start_process() for index in range(node_count)]
        nodes[0].require_command("init")
        for node in nodes:
            node.wait_until_ready()
        nodes[0].require_command("status", "--wait")
        return nodes

    def back_up_nodes(self, nodes: Sequence[Node]) -> dict[str, str]:
        """Follows docs/operations.md: pauses every node, copies the directories and resumes. Returns the paths by node ID."""
        target = tempfile.mkdtemp(prefix="backup", dir=self.directory)
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        for node in nodes:
            shutil.copytree(node.directory, f"{target}/{node.id}")
        for node in nodes:
            node.send_signal(signal.SIGCONT)
        return {node.id: f"{target}/{node.id}" for node in nodes}

    def restore_node(self, node: Node, backup: Any) -> None:
        shutil.rmtree(node.directory, ignore_errors=True)
        shutil.copytree(backup[node.id], node.directory)

    def isolate_nodes(self, nodes: Sequence[Node]) -> None:
        """Drops the peer traffic between nodes and all other nodes."""
        groups, hosts = ("{" + ",".join(values) + "}" for values in ([str(42000 + node.index) for node in nodes], [node.host for node in nodes]))
        rules = f"meta skgid {groups} ip daddr != {hosts} tcp dport {self.port + 3} ct mark set 1\n"
        rules += f"meta skgid != {groups} ip daddr {hosts} tcp dport {self.port + 3} ct mark set 1\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip operator {\nchain output {\ntype filter hook output priority 0\n"
                       + rules + "}\nchain input {\ntype filter hook input priority 0\nct mark 1 drop\n}\n}\n")

    def restore_network(self) -> None:
        subprocess.check_call(["nft", "delete", "table", "ip", "operator"])
