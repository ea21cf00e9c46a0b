"""Runs flowdedup nodes on loopback, and builds OTLP protobuf requests. Requires only the standard library."""
from __future__ import annotations
import datetime, http.client, json, os, shutil, signal, struct, subprocess, sys, tempfile, threading, time
from typing import Any, NoReturn, Self, Sequence

MIB = 1 << 20

def encode_varint(number: int) -> bytes:
    output = bytearray()
    while number >= 0x80:
        output.append(number & 0x7F | 0x80)
        number >>= 7
    output.append(number)
    return bytes(output)

def encode_field(number: int, data: bytes | str) -> bytes:
    data = data.encode() if isinstance(data, str) else data
    return encode_varint(number << 3 | 2) + encode_varint(len(data)) + data

def encode_attribute(number: int, key: Any, value: Any) -> bytes:
    """value is a string, or the bytes of an AnyValue."""
    return encode_field(number, encode_field(1, key) + encode_field(2, encode_field(1, value) if isinstance(value, str) else value))

def encode_link(trace_id: Any, span_id: int = 1) -> bytes:
    return encode_field(13, encode_field(1, trace_id) + encode_field(2, span_id.to_bytes(8, "big")))

def encode_span(trace_id: Any, span_id: int = 1, parent_id: int = 0, name: str = "root", extra: bytes = b"", start: Any = 1_700_000_000 * 10**9, duration: Any = 10**6) -> bytes:
    """Returns the span as a field of ScopeSpans."""
    parent = encode_field(4, parent_id.to_bytes(8, "big")) if parent_id else b""
    return encode_field(2, encode_field(1, trace_id) + encode_field(2, span_id.to_bytes(8, "big")) + parent + encode_field(5, name)
        + b"\x39" + struct.pack("<Q", start) + b"\x41" + struct.pack("<Q", start + duration) + extra)

def encode_request(service: bytes | str, spans: Sequence[Any], resource_extra: bytes = b"", scope: bytes = b"") -> bytes:
    """Requests can be concatenated."""
    name = encode_attribute(1, "service.name", encode_field(1, service))
    return encode_field(1, encode_field(1, name + resource_extra) + encode_field(2, scope + (spans if isinstance(spans, bytes) else b"".join(spans))))

def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()

def exit_with_harness_error(message: str) -> NoReturn:
    print("harness error:", message)
    sys.exit(2)

class Cluster:
    """memory_limit is the resident size in bytes at which a node gets SIGKILL, as in a container."""
    def __init__(self, node_count: int = 3, window: str = "2s", bucket: str = "5s", lookback: str = "10s", memory_budget: str = "768MiB", disk_budget: str = "2GiB",
                 memory_limit: Any = None, options: Sequence[str] = (), port: int | None = None, ssl_context: Any = None, headers: dict[str, str] | None = None) -> None:
        self.node_count, self.port, self.memory_limit = node_count, port or int(os.environ["BASE_PORT"]), memory_limit
        self.directory, self.processes, self.peak_sizes, self.memory_kills = tempfile.mkdtemp(prefix="stress"), {}, {}, []
        self.ssl_context, self.headers, self.is_running = ssl_context, headers or {}, True
        self.options = [f"--window={window}", f"--bucket={bucket}", f"--lookback={lookback}", f"--memory-budget={memory_budget}",
            f"--disk-budget={disk_budget}", *options]
    def __enter__(self) -> Self:
        for index in range(self.node_count):
            self.start_node(index)
        subprocess.run([os.environ["FLOWDEDUP"], "init", f"--api={self.get_address(0, 2)}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        threading.Thread(target=self.monitor_memory, daemon=True).start()
        if not self.wait_until_ready(60):
            self.__exit__()
            exit_with_harness_error("the cluster is not ready after 60 s")
        return self
    def __exit__(self, *_: object) -> None:
        self.is_running = False
        for index in self.processes:
            self.kill_node(index)
        if os.environ.get("LOG_DIRECTORY"):
            for index in self.processes:
                shutil.copy(f"{self.directory}/n{index}.log", f"{os.environ['LOG_DIRECTORY']}/{self.port}-n{index}.log")
        shutil.rmtree(self.directory, ignore_errors=True)
    def wait_until_ready(self, timeout: float) -> Any:
        deadline = time.time() + timeout
        while any(self.call_node(index, 2, "GET", "/readyz")[0] != 200 for index in range(self.node_count)):
            if time.time() > deadline:
                return False
            time.sleep(0.2)
        return True
    def get_address(self, index: int, port_offset: int) -> str:
        return f"127.0.0.1:{self.port + 4 * index + port_offset}"
    def start_node(self, index: int) -> None:
        seeds = ",".join(self.get_address(seed, 3) for seed in range(3))
        listeners = [f"--{name}={self.get_address(index, offset)}" for offset, name in enumerate(["otlp-grpc", "otlp-http", "api", "peer"])]
        self.processes[index] = subprocess.Popen([os.environ["FLOWDEDUP"], "serve", f"--id=n{index}", f"--machine=m{index}",
            f"--data-dir={self.directory}/n{index}", f"--seeds={seeds}", *listeners, *self.options],
            stdout=open(f"{self.directory}/n{index}.log", "a"), stderr=subprocess.STDOUT)
    def kill_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.processes[index].send_signal(signal_number)
        self.processes[index].wait()
    def list_exited_nodes(self) -> list[int]:
        return [index for index, process in self.processes.items() if process.poll() is not None]
    def read_log(self, index: int) -> str:
        return open(f"{self.directory}/n{index}.log", errors="replace").read()
    def monitor_memory(self) -> None:
        while self.is_running:
            for index, process in list(self.processes.items()):
                try:
                    size = int(open(f"/proc/{process.pid}/statm").read().split()[1]) * 4096 if process.poll() is None else 0
                except (OSError, IndexError):
                    continue
                self.peak_sizes[index] = max(self.peak_sizes.get(index, 0), size)
                if self.memory_limit and size > self.memory_limit:
                    self.memory_kills.append((time.time(), index))
                    self.kill_node(index)
            time.sleep(0.02)
    def get_peak_mebibytes(self) -> list[int]:
        """Returns each node's highest resident size since the previous call."""
        sizes, self.peak_sizes = self.peak_sizes, {}
        return [sizes.get(index, 0) // MIB for index in range(self.node_count)]
    def call_node(self, index: int, port_offset: int, method: str, path: str, body: Any = None, headers: dict[str, str] | None = None, timeout: float = 30) -> tuple[int, Any, bytes]:
        """Returns (status, headers, body). Status 0 means not connected, and -1 a broken connection or a timeout."""
        address, status = self.get_address(index, port_offset), 0
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=self.ssl_context) if self.ssl_context \
            else http.client.HTTPConnection(address, timeout=timeout)
        try:
            connection.connect()
            status = -1
            connection.request(method, path, body, {**self.headers, **(headers or {})})
            response = connection.getresponse()
            return response.status, response.headers, response.read()
        except (OSError, http.client.HTTPException) as error:
            return status, {}, repr(error).encode()
        finally:
            connection.close()
    def read_api(self, path: str, index: int = 0, is_ndjson: bool = False, timeout: float = 30) -> Any:
        status, _, body = self.call_node(index, 2, "GET", "/api/v1" + path, timeout=timeout)
        if status == 200:
            return [json.loads(line) for line in body.splitlines()] if is_ndjson else json.loads(body)
    def change_api(self, method: str, path: str, body: Any, index: int = 0) -> tuple[int, bytes]:
        status, _, response = self.call_node(index, 2, method, "/api/v1" + path, json.dumps(body), timeout=40)
        return status, response
    def send_request(self, request: Any, index: int = 0, content_type: str = "application/x-protobuf", encoding: str | None = None, timeout: float = 30) -> Any:
        headers = {"Content-Type": content_type, **({"Content-Encoding": encoding} if encoding else {})}
        return self.call_node(index, 1, "POST", "/v1/traces", request, headers, timeout)
    def list_buckets(self, index: int = 0) -> list[Any]:
        return (self.read_api("/buckets", index) or {}).get("buckets", [])
    def wait_until_sealed(self, unix_time: float, timeout: float, index: int = 0) -> Any:
        """Returns the sealed bucket that contains unix_time, or None after timeout seconds."""
        deadline = time.time() + timeout
        while time.time() < deadline:
            for bucket in self.list_buckets(index):
                if parse_time(bucket["start"]) <= unix_time < parse_time(bucket["end"]) and bucket["state"] == "sealed":
                    return bucket
            time.sleep(0.5)
