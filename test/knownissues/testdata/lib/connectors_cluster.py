"""Runs three or more flowdedup nodes on 127.0.0.(10+index), with ports BASE_PORT to BASE_PORT+3."""
from __future__ import annotations
import datetime, http.client, json, os, re, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback
from typing import Any, Callable, Self, Sequence

BASE_PORT = int(os.environ["BASE_PORT"])
FLOWDEDUP = os.environ["FLOWDEDUP"]
IS_CONTROL = "--control" in sys.argv
CLUSTER_NAME = "cluster.test"


def exit_on_harness_error(*exception: object) -> None:
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_harness_error


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def wait_until(predicate: Callable[[], Any], timeout: float, interval: float = 0.25) -> Any:
    """Returns the first true result of predicate, or its last result after timeout seconds."""
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(interval)
    return result


def call_http(host: str, port: int, method: str, path: str, body: Any = None, timeout: float = 15, tls_context: ssl.SSLContext | None = None) -> tuple[int, bytes]:
    """Returns (status, body). Status 0 means a connection error."""
    connection = (http.client.HTTPSConnection(host, port, timeout=timeout, context=tls_context) if tls_context
                  else http.client.HTTPConnection(host, port, timeout=timeout))
    try:
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body)
        content_type = "application/x-protobuf" if isinstance(body, bytes) else "application/json"
        connection.request(method, path, body, {"Content-Type": content_type})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def encode_value(value: Any) -> dict[str, Any]:
    if isinstance(value, dict):
        return value
    key = {bool: "boolValue", int: "intValue", float: "doubleValue", str: "stringValue"}[type(value)]
    return {key: str(value) if type(value) is int else value}


def encode_attributes(attributes: Any) -> list[Any]:
    return [{"key": key, "value": encode_value(value)} for key, value in (attributes or {}).items()]


def new_trace_id() -> str:
    return os.urandom(16).hex()


def build_span(trace_id: Any, name: str, span_id: int = 1, parent_id: int = 0, attributes: Any = None, **fields: Any) -> dict[str, Any]:
    now = time.time_ns()
    return {"traceId": trace_id, "spanId": f"{span_id:016x}", "parentSpanId": f"{parent_id:016x}" if parent_id else "",
            "name": name, "startTimeUnixNano": str(now), "endTimeUnixNano": str(now + 2_000_000),
            "attributes": encode_attributes(attributes), **fields}


def build_request(service: str, spans: Sequence[Any], resource_attributes: Any = None) -> Any:
    resource = {"attributes": encode_attributes({"service.name": service, **(resource_attributes or {})})}
    return {"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}


class Cluster:
    """A context manager that also stops every process started through start_process."""

    def __init__(self, node_count: int = 3, window: int = 2, bucket: int = 5, lookback: int = 10, flags: Sequence[str] = (), has_credentials: bool = False, memory: str = "1GiB") -> None:
        self.node_count, self.nodes, self.processes = node_count, {}, []
        self.directory, self.program = tempfile.mkdtemp(prefix="connectors"), FLOWDEDUP
        self.flags = [f"--window={window}s", f"--bucket={bucket}s", f"--lookback={lookback}s",
                      f"--memory-budget={memory}", "--disk-budget=2GiB", *flags]
        self.credentials, self.tls_context = f"{self.directory}/credentials", None
        if has_credentials:
            hosts = ",".join([CLUSTER_NAME, *map(self.get_host, range(node_count))])
            subprocess.run([FLOWDEDUP, "credentials", "create", self.credentials, "--hosts", hosts], check=True, capture_output=True)
            self.flags.append(f"--credentials={self.credentials}/node")
            self.tls_context = ssl.create_default_context(cafile=f"{self.credentials}/admin/ca.crt")
            self.tls_context.load_cert_chain(f"{self.credentials}/admin/tls.crt", f"{self.credentials}/admin/tls.key")

    def __enter__(self) -> Self:
        for index in range(self.node_count):
            self.start_node(index)
        wait_until(lambda: self.call_api(0, "/api/v1/cluster", "POST")[0] in (200, 409), 60)
        if not wait_until(lambda: all(self.call_api(index, "/readyz")[0] == 200 for index in range(self.node_count)), 60):
            self.__exit__()
            raise RuntimeError("the cluster is not ready after 60 s")
        time.sleep(4)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    @staticmethod
    def get_host(index: int) -> str:
        return f"127.0.0.{10 + index}"

    def start_process(self, name: str, arguments: Any, environment: dict[str, str] | None = None) -> Any:
        process = subprocess.Popen(arguments, stdout=open(f"{self.directory}/{name}.log", "a"), stderr=subprocess.STDOUT,
                                   env={**os.environ, "GOMAXPROCS": "2", **(environment or {})})
        self.processes.append(process)
        return process

    def read_log(self, name: str) -> str:
        return open(f"{self.directory}/{name}.log").read()

    def start_node(self, index: int) -> None:
        host = self.get_host(index)
        seeds = ",".join(f"{self.get_host(seed)}:{BASE_PORT + 3}" for seed in range(3))
        self.nodes[index] = self.start_process(f"n{index}", [
            self.program, "serve", f"--id=n{index}", f"--machine=m{index}", f"--data-dir={self.directory}/n{index}", f"--seeds={seeds}",
            f"--otlp-grpc={host}:{BASE_PORT}", f"--otlp-http={host}:{BASE_PORT + 1}", f"--api={host}:{BASE_PORT + 2}",
            f"--peer={host}:{BASE_PORT + 3}", *self.flags])

    def stop_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.nodes[index].send_signal(signal_number)
        self.nodes[index].wait()

    def call_api(self, index: int, path: str, method: str = "GET", body: Any = None, timeout: float = 15) -> tuple[int, bytes]:
        return call_http(self.get_host(index), BASE_PORT + 2, method, path, body, timeout, self.tls_context)

    def read_json(self, path: str, index: int = 0, is_ndjson: bool = False) -> Any:
        for _ in range(20):
            status, body = self.call_api(index, path, timeout=60)
            if status not in (0, 503):
                break
            time.sleep(1)
        if status != 200:
            raise RuntimeError(f"GET {path} returned status {status}: {body[:300]}")
        return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)

    def send_request(self, request: Any, index: int = 0) -> Any:
        for _ in range(30):
            status, body = call_http(self.get_host(index), BASE_PORT + 1, "POST", "/v1/traces", request, 40)
            if status == 200:
                return body
            time.sleep(0.5)
        raise RuntimeError(f"POST /v1/traces returned status {status}: {body[:300]}")

    def read_sealed_records(self, timeout: float = 150) -> Any:
        """Waits until the bucket of the current time is sealed, and returns the records of all sealed buckets."""
        now = time.time()
        list_sealed = lambda: [bucket for bucket in self.read_json("/api/v1/buckets")["buckets"] if bucket["state"] == "sealed"]
        if not wait_until(lambda: any(parse_time(bucket["end"]) > now for bucket in list_sealed()), timeout, 1):
            raise RuntimeError(f"the last bucket is not sealed after {timeout} s")
        return [record for bucket in list_sealed()
                for record in self.read_json(f"/api/v1/buckets/{bucket['start']}/flows", is_ndjson=True)]

    def read_export_metrics(self) -> dict[str, float]:
        """Returns the sums of the flowdedup_export_ counters, and the maximum of lag_seconds, over the running nodes."""
        totals = {}
        for index in range(self.node_count):
            for name, value in re.findall(r"^flowdedup_export_(\w+) (\S+)$", self.call_api(index, "/metrics")[1].decode(), re.M):
                totals[name] = (max if name == "lag_seconds" else sum)([totals.get(name, 0), round(float(value))])
        return totals
