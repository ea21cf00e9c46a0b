"""Runs flowdedup nodes as separate processes, sends OTLP/JSON, and calls the read API and the CLI."""
from __future__ import annotations
import datetime, http.client, json, os, random, shutil, signal, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Self, Sequence


def enter_namespace() -> None:
    """Executes the script again in a private network namespace. Requires root, unshare, ip and nft."""
    if not os.environ.get("READS_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "READS_NAMESPACE": "1"})
    subprocess.check_call(["ip", "link", "set", "lo", "up"])


def run_reproduction(reproduce: Callable[[bool], Any]) -> None:
    """Exits with 1 if reproduce(is_control) is true, 0 if it is false, and 2 if it raises."""
    try:
        has_bug = reproduce("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "no bug")
    sys.exit(1 if has_bug else 0)


def parse_time(text: str) -> int:
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def format_time(milliseconds: int) -> str:
    value = datetime.datetime.fromtimestamp(milliseconds / 1000, datetime.timezone.utc)
    return value.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def wait_until(condition: Callable[[], Any], timeout: float, description: str) -> Any:
    deadline = time.time() + timeout
    while not (result := condition()):
        if time.time() > deadline:
            raise TimeoutError(f"{description}: not within {timeout} s")
        time.sleep(0.1)
    return result


def create_trace_id() -> str:
    return f"{random.getrandbits(128):032x}"


def encode_attributes(attributes: Any) -> list[Any]:
    def encode_value(value: Any) -> dict[str, Any]:
        if isinstance(value, bool):
            return {"boolValue": value}
        if isinstance(value, int):
            return {"intValue": str(value)}
        return {"doubleValue": value} if isinstance(value, float) else {"stringValue": value}
    return [{"key": key, "value": encode_value(value)} for key, value in attributes.items()]


def create_span(trace_id: Any, index: int, parent_index: int, service: str, name: str, duration_ms: int = 10, is_error: bool = False, attributes: Any = None, links: Sequence[Any] = (), kind: int = 1) -> tuple[str, dict[str, Any]]:
    """Returns (service, span). index is the span ID, and parent_index 0 makes a root."""
    start = time.time_ns()
    span = {"traceId": trace_id, "spanId": f"{index:016x}", "name": name, "kind": kind,
            "startTimeUnixNano": str(start), "endTimeUnixNano": str(start + round(duration_ms * 1e6))}
    if parent_index:
        span["parentSpanId"] = f"{parent_index:016x}"
    if is_error:
        span["status"] = {"code": 2}
    if attributes:
        span["attributes"] = encode_attributes(attributes)
    if links:
        span["links"] = [{"traceId": target, "spanId": f"{1:016x}"} for target in links]
    return service, span


class Cluster:
    """Node i listens on base_port + 4i (gRPC), +1 (OTLP/HTTP), +2 (API) and +3 (peer)."""

    def __init__(self, node_count: int = 3, window: int = 2, bucket: int = 5, lookback: int = 10, options: Sequence[str] = (), base_port: int | None = None) -> None:
        self.node_count, self.base_port = node_count, base_port or int(os.environ["BASE_PORT"])
        self.window, self.bucket, self.lookback = window, bucket, lookback
        self.directory, self.processes = tempfile.mkdtemp(prefix="reads"), {}
        self.options = [f"--window={window}s", f"--bucket={bucket}s", f"--lookback={lookback}s", *options]

    def __enter__(self) -> Self:
        try:
            for index in range(self.node_count):
                self.start_node(index)
            wait_until(lambda: self.run_command("init", "--if-not-exists")[0] == 0, 60, "creation of the cluster")
            wait_until(lambda: all(self.call_node(index, "GET", "/readyz")[0] == 200 for index in range(self.node_count)), 60, "readiness")
            wait_until(lambda: self.get_json("/status")["health"] == "ok", 60, "health ok")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for index in self.processes:
            self.stop_node(index)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_address(self, index: int, offset: int) -> str:
        return f"127.0.0.1:{self.base_port + 4 * index + offset}"

    def start_node(self, index: int) -> None:
        seeds = ",".join(self.get_address(seed, 3) for seed in range(3))
        listeners = [f"--{name}={self.get_address(index, offset)}" for offset, name in enumerate(["otlp-grpc", "otlp-http", "api", "peer"])]
        # In a private namespace, the group ID identifies the node's outgoing connections in nft rules.
        group = {"group": 42000 + index} if os.environ.get("READS_NAMESPACE") else {}
        self.processes[index] = subprocess.Popen(
            [os.environ["FLOWDEDUP"], "serve", f"--id=n{index}", f"--machine=m{index}", f"--data-dir={self.directory}/n{index}",
             f"--seeds={seeds}", *listeners, "--memory-budget=768MiB", "--disk-budget=1GiB", *self.options],
            stdout=open(f"{self.directory}/n{index}.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "GOMAXPROCS": "2"}, **group)

    def stop_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.processes[index].send_signal(signal_number)
        self.processes[index].wait()

    def isolate_node(self, index: int) -> None:
        assert os.environ.get("READS_NAMESPACE"), "isolate_node requires enter_namespace"
        port = self.base_port + 4 * index + 3
        others = ",".join(str(self.base_port + 4 * other + 3) for other in range(self.node_count) if other != index)
        rules = (f"table ip reads {{\nchain output {{\ntype filter hook output priority 0\n"
                 f"meta skgid {42000 + index} tcp dport {{ {others} }} ct mark set 1\n"
                 f"meta skgid != {42000 + index} tcp dport {port} ct mark set 1\n}}\n"
                 "chain input {\ntype filter hook input priority 0\nct mark 1 drop\n}\n}\n")
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)

    def restore_network(self) -> None:
        assert os.environ.get("READS_NAMESPACE"), "restore_network requires enter_namespace"
        subprocess.check_call(["nft", "delete", "table", "ip", "reads"])

    def call_node(self, index: int, method: str, path: str, body: Any = None, offset: int = 2, timeout: float = 15) -> tuple[int, Any, bytes]:
        """Returns (status, headers, body). Status 0 means not connected, and -1 an unknown outcome."""
        connection, status = http.client.HTTPConnection(self.get_address(index, offset), timeout=timeout), 0
        try:
            connection.connect()
            status = -1
            connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        except (OSError, http.client.HTTPException):
            return status, {}, b""
        finally:
            connection.close()

    def get_body(self, path: str, index: int = 0) -> bytes:
        status, _, body = self.call_node(index, "GET", path if path.startswith("/api/") else "/api/v1" + path)
        if status != 200:
            raise RuntimeError(f"GET {path} on node {index}: status {status}, body {body[:300]}")
        return body

    def get_json(self, path: str, index: int = 0) -> Any:
        return json.loads(self.get_body(path, index))

    def get_lines(self, path: str, index: int = 0) -> list[Any]:
        return [json.loads(line) for line in self.get_body(path, index).splitlines()]

    def post_spans(self, spans: Sequence[Any], index: int = 0) -> Any:
        by_service = {}
        for service, span in spans:
            by_service.setdefault(service, []).append(span)
        return self.call_node(index, "POST", "/v1/traces", offset=1, body={"resourceSpans": [
            {"resource": {"attributes": encode_attributes({"service.name": service})}, "scopeSpans": [{"spans": group}]}
            for service, group in by_service.items()]})

    def send_spans(self, spans: Sequence[Any], index: int = 0) -> Any:
        """Returns the arrival time in milliseconds. Raises unless every span is acknowledged."""
        status, headers, body = self.post_spans(spans, index)
        if status != 200 or b"rejectedSpans" in body:
            raise RuntimeError(f"export to node {index}: status {status}, body {body[:300]}")
        return int(headers["flowdedup-arrival-ms"])

    def get_bucket_start(self, milliseconds: int) -> int:
        return milliseconds - milliseconds % (self.bucket * 1000)

    def wait_for_next_bucket(self) -> Any:
        """Returns the start of the next bucket, 0.3 s after it has begun."""
        start = self.get_bucket_start(round(time.time() * 1000)) + self.bucket * 1000
        time.sleep(start / 1000 + 0.3 - time.time())
        return start

    def wait_until_sealed(self, milliseconds: int, index: int = 0) -> None:
        path = f"/buckets?from={format_time(milliseconds)}&to={format_time(milliseconds + 1)}"
        wait_until(lambda: [bucket["state"] for bucket in self.get_json(path, index)["buckets"]] == ["sealed"], 90, "sealing")

    def run_command(self, *arguments: Any, index: int = 0) -> Any:
        """Returns the exit status, and stdout followed by stderr."""
        result = subprocess.run([os.environ["FLOWDEDUP"], *arguments], text=True, capture_output=True, timeout=120,
                                env={**os.environ, "FLOWDEDUP_API": self.get_address(index, 2)})
        return result.returncode, result.stdout + result.stderr
