"""Runs flowdedup nodes as separate processes on loopback. Node i has the ports BASE_PORT+4i to BASE_PORT+4i+3."""
from __future__ import annotations
import datetime, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time
from typing import Any, NoReturn, Self, Sequence


def parse_time(text: str) -> int:
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


def format_time(milliseconds: int) -> str:
    moment = datetime.datetime.fromtimestamp(milliseconds // 1000, datetime.timezone.utc)
    return moment.strftime("%Y-%m-%dT%H:%M:%S") + f".{milliseconds % 1000:03d}Z"


def exit_with_harness_error(message: str) -> NoReturn:
    print("harness error:", message)
    sys.exit(2)


def make_span(trace_id: Any, span_id: int, parent_id: int, name: str, links: Sequence[Any] = (), start: int = 1_000_000, end: int = 3_000_000, **fields: Any) -> dict[str, Any]:
    """The IDs are integers. A parent_id of 0 makes a root."""
    span = {"traceId": f"{trace_id:032x}", "spanId": f"{span_id:016x}", "name": name,
            "startTimeUnixNano": str(start), "endTimeUnixNano": str(end), **fields}
    if parent_id:
        span["parentSpanId"] = f"{parent_id:016x}"
    if links:
        span["links"] = [{"traceId": f"{target:032x}", "spanId": f"{1:016x}"} for target in links]
    return span


def make_request(spans: Sequence[Any], service: str = "shop") -> dict[str, Any]:
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": service}}]}
    return {"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]}


class Cluster:
    def __init__(self, node_count: int = 3, window_ms: int = 2000, bucket_ms: int = 5000, lookback_ms: int = 10000, flags: Sequence[str] = (), memory: str = "512MiB") -> None:
        self.node_count, self.base_port = node_count, int(os.environ["BASE_PORT"])
        self.window_ms, self.bucket_ms, self.lookback_ms = window_ms, bucket_ms, lookback_ms
        self.directory, self.processes = tempfile.mkdtemp(prefix="links"), {}
        self.flags = [f"--window={window_ms}ms", f"--bucket={bucket_ms}ms", f"--lookback={lookback_ms}ms",
                      f"--memory-budget={memory}", "--disk-budget=2GiB", *flags]

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        for index in range(self.node_count):
            self.start_node(index)
        deadline = time.time() + 60
        while any(self.call_node(index, 2, "GET", "/readyz")[0] != 200 for index in range(self.node_count)):
            if time.time() > deadline:
                log = open(f"{self.directory}/n0.log").read()[-1000:]
                self.__exit__()
                exit_with_harness_error("the cluster is not ready after 60 s\n" + log)
            time.sleep(0.2)
        return self

    def __exit__(self, *_: object) -> None:
        for index in self.processes:
            self.kill_node(index)
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for index in self.processes:
                shutil.copy(f"{self.directory}/n{index}.log", os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_node(self, index: int) -> None:
        port = self.base_port + 4 * index
        seeds = ",".join(f"127.0.0.1:{self.base_port + 4 * seed + 3}" for seed in range(3))
        self.processes[index] = subprocess.Popen(
            [os.environ["FLOWDEDUP"], "serve", f"--id=n{index}", f"--machine=m{index}", f"--data-dir={self.directory}/n{index}",
             f"--seeds={seeds}", f"--otlp-grpc=127.0.0.1:{port}", f"--otlp-http=127.0.0.1:{port + 1}",
             f"--api=127.0.0.1:{port + 2}", f"--peer=127.0.0.1:{port + 3}", *self.flags],
            stdout=open(f"{self.directory}/n{index}.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "GOMAXPROCS": "2"})

    def kill_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.processes[index].send_signal(signal_number)
        self.processes[index].wait()

    def call_node(self, index: int, port_offset: int, method: str, path: str, body: Any = None, timeout: float = 15, content_type: str = "application/json") -> tuple[int, Any, bytes]:
        """Returns (status, headers, body). Status 0 means not connected, and -1 an unknown outcome."""
        connection, status = http.client.HTTPConnection("127.0.0.1", self.base_port + 4 * index + port_offset, timeout=timeout), 0
        try:
            connection.connect()
            status = -1
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Content-Type": content_type})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        except (OSError, http.client.HTTPException):
            return status, {}, b""
        finally:
            connection.close()

    def read_api(self, path: str, is_ndjson: bool = False, timeout: float = 60) -> Any:
        """Tries the nodes in turn until one answers with 200 or 404. Returns None for 404."""
        deadline, index = time.time() + timeout, 0
        while True:
            status, _, body = self.call_node(index % self.node_count, 2, "GET", "/api/v1" + path, timeout=timeout)
            if status == 200:
                return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)
            if status == 404:
                return None
            if time.time() > deadline or status == 400:
                exit_with_harness_error(f"GET {path} returned {status} {body[:300]}")
            index += 1
            time.sleep(0.1)

    def send_spans(self, spans: Sequence[Any], index: int = 0, service: str = "shop") -> Any:
        """Returns the arrival time in Unix milliseconds. A refusal or a partial success is a harness error."""
        status, headers, body = self.call_node(index, 1, "POST", "/v1/traces", make_request(spans, service))
        if status != 200 or b"rejected" in body:
            exit_with_harness_error(f"the export returned {status} {body[:300]}")
        return int(headers["flowdedup-arrival-ms"])

    def get_bucket_start(self, milliseconds: int) -> int:
        return milliseconds - milliseconds % self.bucket_ms

    def wait_until_sealed(self, milliseconds: int, timeout: float = 200) -> Any:
        """Waits for the bucket that contains the given time, and for all earlier ones."""
        deadline, start = time.time() + timeout, self.get_bucket_start(milliseconds)
        while time.time() < deadline:
            buckets = [bucket for bucket in self.read_api("/buckets")["buckets"] if parse_time(bucket["start"]) <= start]
            if buckets and parse_time(buckets[-1]["start"]) == start and all(bucket["state"] == "sealed" for bucket in buckets):
                return True
            time.sleep(0.5)
        return False

    def list_records(self, milliseconds: int, route: str = "flows") -> Any:
        return self.read_api(f"/buckets/{format_time(self.get_bucket_start(milliseconds))}/{route}", is_ndjson=True)

    def send_protobuf(self, spans: Sequence[Any], index: int = 0, service: str = "shop") -> int:
        """Like send_spans, for results of encode_span."""
        resource = encode_field(1, encode_field(1, b"service.name") + encode_field(2, encode_field(1, service.encode())))
        body = encode_field(1, encode_field(1, resource) + encode_field(2, b"".join(spans)))
        status, headers, response = self.call_node(index, 1, "POST", "/v1/traces", body, content_type="application/x-protobuf")
        if status != 200 or response:
            exit_with_harness_error(f"the export returned {status} {response[:300]}")
        return int(headers["flowdedup-arrival-ms"])

    def find_log_lines(self, text: str) -> list[str]:
        return [line.rstrip() for index in self.processes for line in open(f"{self.directory}/n{index}.log") if text in line]


def encode_field(number: int, content: Any) -> bytes:
    prefix, size = bytearray([number << 3 | 2]), len(content)
    while size >= 128:
        prefix.append(size & 127 | 128)
        size >>= 7
    return bytes(prefix) + bytes([size]) + content


def encode_span(trace_id: Any, span_id: int, parent_id: int, name: str, links: Sequence[Any] = (), attribute_text: str = "") -> Any:
    """Returns one element of ScopeSpans.spans in protobuf. The IDs are integers."""
    fields = [encode_field(1, trace_id.to_bytes(16, "big")), encode_field(2, span_id.to_bytes(8, "big"))]
    if parent_id:
        fields.append(encode_field(4, parent_id.to_bytes(8, "big")))
    fields += [encode_field(5, name.encode()), b"\x39" + (10**6).to_bytes(8, "little"), b"\x41" + (3 * 10**6).to_bytes(8, "little")]
    if attribute_text:
        fields.append(encode_field(9, encode_field(1, b"content") + encode_field(2, encode_field(1, attribute_text.encode()))))
    fields += [b"\x6a\x1c\x0a\x10" + target.to_bytes(16, "big") + b"\x12\x08" + bytes(7) + b"\x01" for target in links]
    return encode_field(2, b"".join(fields))
