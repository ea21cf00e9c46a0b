"""Runs a three-node cluster on loopback, and builds OTLP/JSON requests. Uses the ports BASE_PORT to BASE_PORT+19."""
from __future__ import annotations
import http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Self, Sequence

SERVER, CLIENT, PRODUCER, CONSUMER, ERROR = 2, 3, 4, 5, 2


class HarnessError(Exception):
    pass


def wait_until(get_result: Callable[[], Any], timeout_s: float, description: str) -> Any:
    deadline = time.time() + timeout_s
    while not (result := get_result()):
        if time.time() > deadline:
            raise HarnessError(f"no {description} after {timeout_s} s")
        time.sleep(0.2)
    return result


def call_http(port: int, method: str, path: str, body: Any = None, content_type: str = "application/json") -> tuple[int, bytes]:
    """Returns (status, body). Status 0 means that the connection failed."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request(method, path, body, {"Content-Type": content_type})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def encode_value(value: Any) -> dict[str, Any]:
    if isinstance(value, dict):
        return value
    if isinstance(value, list):
        return {"arrayValue": {"values": [encode_value(element) for element in value]}}
    key = {bool: "boolValue", int: "intValue", float: "doubleValue", str: "stringValue"}[type(value)]
    return {key: str(value) if key == "intValue" else value}


def encode_attributes(attributes: Any) -> list[Any]:
    """attributes is a dictionary, or a list of pairs that may repeat a key."""
    pairs = attributes.items() if isinstance(attributes, dict) else attributes
    return [{"key": key, "value": encode_value(value)} for key, value in pairs]


def create_trace_id() -> str:
    return os.urandom(16).hex()


def build_span(trace_id: Any, span_id: int, parent_id: int, service: str, name: str, attributes: Any = (), resource: Any = (), start_ns: int | None = None, duration_ns: int = 10**7, **fields: Any) -> dict[str, Any]:
    """Returns one ResourceSpans. span_id and parent_id are integers, and parent_id is 0 for a root."""
    start_ns = time.time_ns() if start_ns is None else start_ns
    span = {"traceId": trace_id, "spanId": f"{span_id:016x}", "parentSpanId": f"{parent_id:016x}" if parent_id else "", "name": name,
            "startTimeUnixNano": str(start_ns), "endTimeUnixNano": str(start_ns + duration_ns), "attributes": encode_attributes(attributes), **fields}
    return {"resource": {"attributes": encode_attributes({"service.name": service}) + encode_attributes(resource)}, "scopeSpans": [{"spans": [span]}]}


class Cluster:
    def __init__(self, *options: str) -> None:
        self.port, self.options, self.children = int(os.environ["BASE_PORT"]), options, []
        self.grpc_port, self.http_port, self.api_port = self.port, self.port + 1, self.port + 2

    def __enter__(self) -> Self:
        self.directory = tempfile.mkdtemp(prefix="reports")
        self.nodes = [self.start_node(index) for index in range(3)]
        try:
            wait_until(lambda: all(call_http(self.api_port + 4 * index, "GET", "/readyz")[0] == 200 for index in range(3)), 60, "ready cluster")
        except HarnessError:
            self.__exit__()
            raise
        return self

    def start_node(self, index: int, binary: str | None = None) -> Any:
        port, seeds = self.port + 4 * index, ",".join(f"127.0.0.1:{self.port + 4 * seed + 3}" for seed in range(3))
        return self.start_process([binary or os.environ["FLOWDEDUP"], "serve", f"--id=n{index}", f"--machine=m{index}", f"--seeds={seeds}",
                                   f"--data-dir={self.directory}/n{index}", f"--otlp-grpc=127.0.0.1:{port}", f"--otlp-http=127.0.0.1:{port + 1}",
                                   f"--api=127.0.0.1:{port + 2}", f"--peer=127.0.0.1:{port + 3}", "--memory-budget=1GiB", "--disk-budget=2GiB",
                                   "--window=2s", "--bucket=5s", "--lookback=10s", *self.options], f"n{index}", {"GOMAXPROCS": "2"})

    def __exit__(self, *_: object) -> None:
        for process in reversed(self.children):
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGTERM)
                try:
                    process.wait(20)
                except subprocess.TimeoutExpired:
                    os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, arguments: Any, name: str, environment: dict[str, str] | None = None) -> Any:
        """Starts a process that ends with the cluster. Its output is in the file name.log."""
        process = subprocess.Popen(arguments, stdout=open(f"{self.directory}/{name}.log", "a"), stderr=subprocess.STDOUT,
                                   env={**os.environ, **(environment or {})}, start_new_session=True)
        self.children.append(process)
        return process

    def write_file(self, name: str, text: str) -> str:
        with open(f"{self.directory}/{name}", "w") as file:
            file.write(text)
        return f"{self.directory}/{name}"

    def send_spans(self, spans: Sequence[Any], port: int | None = None) -> None:
        status, body = call_http(port or self.http_port, "POST", "/v1/traces", json.dumps({"resourceSpans": spans}))
        if status != 200 or b"rejected" in body:
            raise HarnessError(f"the request got status {status}: {body[:300]}")

    def get_json(self, path: str) -> Any:
        status, body = call_http(self.api_port, "GET", path)
        if status != 200:
            raise HarnessError(f"GET {path} got status {status}: {body[:300]}")
        return json.loads(body)

    def list_records(self, query: str = "") -> Any:
        records = []
        for bucket in self.get_json("/api/v1/buckets")["buckets"]:
            body = call_http(self.api_port, "GET", f"/api/v1/buckets/{bucket['start']}/flows?{query}")[1]
            records += [json.loads(line) for line in body.splitlines()]
        return records

    def wait_for_next_bucket(self) -> Any:
        """Returns the start of the next bucket in RFC 3339, shortly after that time."""
        time.sleep(5.2 - time.time() % 5)
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() // 5 * 5))

    def wait_for_sealing(self) -> None:
        start = self.get_json("/api/v1/buckets")["buckets"][-1]["start"]
        is_sealed = lambda: any(bucket["start"] == start and bucket["state"] == "sealed" for bucket in self.get_json("/api/v1/buckets")["buckets"])
        wait_until(is_sealed, 90, f"sealing of the bucket {start}")

    def run_command(self, *arguments: Any) -> Any:
        result = subprocess.run([os.environ["FLOWDEDUP"], *arguments], env={**os.environ, "FLOWDEDUP_API": f"127.0.0.1:{self.api_port}"},
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return result.stdout

    def sum_metric(self, name: str) -> float:
        lines = [line for index in range(3) for line in call_http(self.api_port + 4 * index, "GET", "/metrics")[1].decode().splitlines()]
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith((name + " ", name + "{")))


def run_reproduction(check_bug: Callable[[bool], Any]) -> None:
    """check_bug takes is_control and returns whether the bug showed."""
    try:
        has_bug = check_bug("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "no bug")
    sys.exit(int(has_bug))
