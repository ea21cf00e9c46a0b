"""Runs flowdedup nodes in private network and mount namespaces, with optional disk faults.

Requires root, unshare and ip. mount_fault_disk also requires gcc, pkg-config and libfuse3-dev."""
from __future__ import annotations
import collections, datetime, errno, glob, http.client, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback
from typing import Any, Callable, Self, Sequence

START_TIME = time.time()

def log(*values: object) -> None:
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)

def run_main(main: Callable[[bool], Any]) -> None:
    """Calls main(is_control) in new namespaces. Exits with 1 if it returns True, 0 if False, and 2 on an exception."""
    if not os.environ.get("STORAGE_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "STORAGE_NAMESPACE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        has_bug = main("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    log("the bug shows" if has_bug else "the bug does not show")
    sys.exit(int(bool(has_bug)))

def wait_until(predicate: Callable[[], Any], timeout: float, interval: float = 0.5) -> Any:
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(interval)
    return result

def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()

def flip_bit(path: str, offset: int) -> None:
    with open(path, "r+b") as file:
        file.seek(offset); value = file.read(1)[0]
        file.seek(offset); file.write(bytes([value ^ 1]))

def make_rule(operations: str, path_glob: str = "*", inode: int = 0, start: int = 0, end: Any = 1 << 60, error: int = errno.EIO, delay_ms: int = 0) -> str:
    return f"{operations} {path_glob} {inode} {start} {end} {error} {delay_ms}"

def make_bad_sector(path: str, offset: int) -> str:
    """Returns a rule that fails the reads of the 4 KiB sector at offset. A file that replaces path is unaffected."""
    start = offset // 4096 * 4096
    return make_rule("read", "*/" + os.path.basename(path), os.stat(path).st_ino, start, start + 4096)

class Cluster:
    def __init__(self, node_count: int = 3, **options: Any) -> None:
        self.node_count, self.port = node_count, int(os.environ.get("BASE_PORT", 20000))
        self.options = dict(window="2s", bucket="5s", lookback="10s", memory_budget="1GiB", disk_budget="2GiB") | options
        self.directory = tempfile.mkdtemp(prefix="storage")
        self.processes, self.helpers, self.mount_points, self.backing_directories = {}, [], [], {}
        self.exits, self.is_supervised, self.lock = [], False, threading.RLock()
        self.node_options = collections.defaultdict(dict)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self.lock:
            self.is_supervised = False
            for process in [*self.processes.values(), *reversed(self.helpers)]:
                process.kill()
        for process in [*self.processes.values(), *self.helpers]:
            process.wait()
        for mount_point in reversed(self.mount_points):
            subprocess.call(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in glob.glob(f"{self.directory}/*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_disk(self, index: int) -> str:
        return f"{self.directory}/disk{index}"

    def get_data_directory(self, index: int) -> str:
        """Returns the node's data directory, below any fault injection."""
        return self.backing_directories.get(index, self.get_disk(index)) + "/data"

    def list_files(self, index: int, pattern: str) -> list[str]:
        return sorted(glob.glob(f"{self.get_data_directory(index)}/{pattern}"))

    def get_address(self, index: int, port_offset: int) -> str:
        return f"127.0.0.1:{self.port + 4 * index + port_offset}"

    def mount_tmpfs(self, index: int, size: int) -> None:
        os.makedirs(self.get_disk(index))
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", self.get_disk(index)])
        self.mount_points.append(self.get_disk(index))

    def mount_fault_disk(self, index: int) -> None:
        program, backing_directory = f"{self.directory}/fault_disk", f"{self.directory}/backing{index}"
        if not os.path.exists(program):
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            subprocess.check_call(["gcc", "-O2", os.path.join(os.path.dirname(__file__), "storage_fault_disk.c"), "-o", program, *flags])
        os.makedirs(backing_directory); os.makedirs(self.get_disk(index))
        self.backing_directories[index] = backing_directory
        self.helpers.append(subprocess.Popen([program, backing_directory, f"{self.directory}/rules{index}", self.get_disk(index)],
                                             stderr=open(f"{self.directory}/faults{index}.log", "a")))
        self.mount_points.append(self.get_disk(index))
        assert wait_until(lambda: os.path.ismount(self.get_disk(index)), 10, 0.05), "the FUSE mount failed"

    def set_rules(self, index: int, *rules: str) -> None:
        with open(f"{self.directory}/rules.tmp", "w") as file:
            file.write("\n".join(rules) + "\n")
        os.rename(f"{self.directory}/rules.tmp", f"{self.directory}/rules{index}")
        time.sleep(0.06)

    def count_injected_errors(self, index: int) -> int:
        return open(f"{self.directory}/faults{index}.log").read().count("errno ")

    def start_node(self, index: int, program: str | None = None) -> None:
        options = {"id": f"n{index}", "machine": f"m{index}", "data_dir": f"{self.get_disk(index)}/data",
                   "seeds": ",".join(self.get_address(seed, 3) for seed in range(3)),
                   **{name: self.get_address(index, offset) for offset, name in enumerate(["otlp_grpc", "otlp_http", "api", "peer"])},
                   **self.options, **self.node_options[index]}
        with self.lock:
            self.processes[index] = subprocess.Popen(
                [program or os.environ["FLOWDEDUP"], "serve", *(f"--{name.replace('_', '-')}={value}" for name, value in options.items() if value is not None)],
                stdout=open(f"{self.directory}/n{index}.log", "a"), stderr=subprocess.STDOUT, env={**os.environ, "GOMAXPROCS": "2"})

    def start_nodes(self) -> None:
        for index in range(self.node_count):
            self.start_node(index)
        assert wait_until(lambda: all(self.call_api(index, "/readyz")[0] == 200 for index in range(self.node_count)), 60), "the nodes are not ready after 60 s"
        assert self.wait_for_ok(60), "the status is not ok after 60 s"

    def stop_node(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        with self.lock:
            process = self.processes.pop(index)
        process.send_signal(signal_number); process.wait()

    def empty_disk(self, index: int) -> None:
        shutil.rmtree(self.get_data_directory(index))

    def start_supervisor(self) -> None:
        """Restarts each node 2 s after it exits, as the systemd unit does, and records the exit in self.exits."""
        def supervise() -> None:
            restart_times = {}
            while self.is_supervised:
                with self.lock:
                    for index, process in list(self.processes.items()):
                        if process.poll() is None or not self.is_supervised:
                            continue
                        if process not in restart_times:
                            restart_times[process] = time.time() + 2
                            self.exits.append((index, process.returncode, self.read_log(index).splitlines()[-1][:300]))
                            if sum(exit[0] == index for exit in self.exits) <= 3:
                                log("exit:", *self.exits[-1])
                        elif time.time() > restart_times[process]:
                            self.start_node(index)
                time.sleep(0.1)
        self.is_supervised = True
        threading.Thread(target=supervise, daemon=True).start()

    def read_log(self, index: int) -> str:
        return open(f"{self.directory}/n{index}.log", errors="replace").read()

    def call_api(self, index: int, path: str, method: str = "GET", body: Any = None, timeout: float = 20, port_offset: int = 2) -> tuple[int, bytes]:
        """Returns (status, body). The status is 0 if the connection failed or was aborted."""
        connection = http.client.HTTPConnection(self.get_address(index, port_offset), timeout=timeout)
        try:
            connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def read_json(self, path: str, index: int | None = None) -> Any:
        """Returns the response of node index, or of the first node that answers, or None."""
        for candidate in sorted(self.processes) if index is None else [index]:
            status, body = self.call_api(candidate, "/api/v1" + path)
            if status == 200:
                return json.loads(body)

    def read_metric(self, index: int, name: str) -> float:
        lines = self.call_api(index, "/metrics")[1].decode().splitlines()
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith((f"flowdedup_{name} ", f"flowdedup_{name}{{")))

    def get_health(self, index: int | None = None) -> str | None:
        return (self.read_json("/status", index) or {}).get("health")

    def describe_status(self, index: int | None = None) -> str:
        status = self.read_json("/status", index) or {}
        return f"{status.get('health')} {json.dumps(status.get('problems'))[:700]}"

    def wait_for_ok(self, timeout: float, index: int | None = None) -> Any:
        return wait_until(lambda: self.get_health(index) == "ok", timeout)

    def list_buckets(self, index: int | None = None) -> list[Any]:
        return (self.read_json("/buckets", index) or {"buckets": []})["buckets"]

    def wait_for_sealing(self, timeout: float, end_time: float | None = None) -> Any:
        end_time = end_time or time.time()
        return wait_until(lambda: any(bucket["state"] == "sealed" and parse_time(bucket["end"]) > end_time for bucket in self.list_buckets()), timeout)

    def run_command(self, index: int, *arguments: Any) -> Any:
        result = subprocess.run([os.environ["FLOWDEDUP"], *arguments, "--api", self.get_address(index, 2)], capture_output=True, text=True)
        return result.stdout + result.stderr

    def start_generator(self, *arguments: Any, nodes: Sequence[Any] | None = None) -> subprocess.Popen[Any]:
        """Starts flowdedup gen. Its output is in the file named by the result's attribute output_path."""
        nodes, output_path = nodes or range(self.node_count), f"{self.directory}/gen{len(self.helpers)}.log"
        process = subprocess.Popen([os.environ["FLOWDEDUP"], "gen", "--endpoint", ",".join(self.get_address(index, 0) for index in nodes),
                                    "--api", ",".join(self.get_address(index, 2) for index in nodes), *arguments],
                                   stdout=open(output_path, "w"), stderr=subprocess.STDOUT, env={**os.environ, "GOMAXPROCS": "2"})
        process.output_path = output_path
        self.helpers.append(process)
        return process

    def read_all_traces(self, index: int, buckets: Sequence[Any]) -> Any:
        """Returns ({bucket start: record count}, {bucket start: (status, message)}) of the readable and the unreadable buckets."""
        counts, failures = {}, {}
        for bucket in buckets:
            status, body = self.call_api(index, f"/api/v1/buckets/{bucket['start']}/representatives")
            if status == 200:
                counts[bucket["start"]] = body.count(b"\n")
            else:
                failures[bucket["start"]] = (status, body[:200].decode(errors="replace"))
        return counts, failures

    def find_shard_leader(self) -> int | None:
        """Returns the index of the leader of the only shard. The cluster must have the option shards=1."""
        status = self.read_json("/status")
        return next(int(node["id"][1:]) for node in status["nodes"] if node["leader_count"] > (node["id"] == status["leader"]))

    def list_row_files(self, index: int, group: int = 1) -> list[str]:
        return sorted(self.list_files(index, f"raft/pebble/{group}-*.rows"), key=lambda path: int(path.rsplit("-", 1)[1][:-5]))

    def store_traces(self, duration: int = 25, rate: int = 10000) -> list[Any]:
        """Sends verified load, and returns the sealed buckets that have records."""
        generator = self.start_generator(f"--rate={rate}", f"--duration={duration}s", "--verify")
        assert generator.wait() == 0, open(generator.output_path).read()
        return [bucket for bucket in self.list_buckets() if bucket["state"] == "sealed" and bucket["trace_count"]]

    def send_trace(self, index: int, name: str, link_target: Any = None) -> Any:
        """Sends a trace of one span, and returns its ID once it is acknowledged."""
        trace_id, now = os.urandom(16).hex(), time.time_ns()
        span = {"traceId": trace_id, "spanId": os.urandom(8).hex(), "name": name, "startTimeUnixNano": str(now), "endTimeUnixNano": str(now + 10**6),
                "links": [{"traceId": link_target, "spanId": "01" * 8}] if link_target else []}
        resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "test"}}]}
        status, body = self.call_api(index, "/v1/traces", "POST", {"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": [span]}]}]}, port_offset=1)
        assert status == 200, f"the trace was not acknowledged: {status} {body}"
        return trace_id
