#!/usr/bin/env python3
"""Runs variants of a patched flowdedup at the same time on the same load, and prints one JSON line for each.

Usage: compare.py BINARY_DIRECTORY BASE_PORT SCENARIO...

BINARY_DIRECTORY holds `bench`, and the flowdedup binaries `routing` and `index`, built with routing.patch and
index.patch. Each variant uses 130 loopback ports from BASE_PORT on, and a temporary directory.
"""
import collections
import concurrent.futures
import dataclasses
import hashlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request


@dataclasses.dataclass
class Scenario:
    variants: tuple = ("present", "routed")
    binary: str = "routing"
    node_count: int = 3
    receiver_count: int = None  # Only the first receiver_count nodes get requests.
    fault: str = None  # Applies to the last node: "pause", "disk" or "kill".
    compression: str = "none"
    rate: int = 300_000
    flow_count: int = 1000
    service_count: int = 100
    window_seconds: int = 3
    lookback_seconds: int = 1
    warmup_seconds: int = 10
    duration_seconds: int = 12


ENVIRONMENTS = {
    "present": {},
    "routed": {"ROUTE_DELAY": "0s"},
    "routed-batched": {"ROUTE_DELAY": "10ms"},
    "routed-snappy": {"ROUTE_DELAY": "10ms", "ROUTE_SNAPPY": "1"},
    "derive": {"INDEX_MODE": "derive"},
    "retain": {"INDEX_MODE": "retain"},
}
INDEX_OPTIONS = dict(binary="index", window_seconds=8, lookback_seconds=12, warmup_seconds=50, duration_seconds=20,
                     variants=("present", "derive", "retain"), fault="kill")
SCENARIOS = {
    "3": Scenario(variants=("present", "routed", "routed-batched")),
    "3-gzip": Scenario(variants=("present", "routed-batched", "routed-snappy"), compression="gzip"),
    "3-storing": Scenario(variants=("present", "routed-batched"), flow_count=40_000, service_count=1400),
    "3-pause": Scenario(receiver_count=2, fault="pause"),
    "3-disk": Scenario(receiver_count=2, fault="disk"),
    "32": Scenario(node_count=32),
    "32-concentrated": Scenario(variants=("present", "routed-batched"), node_count=32, receiver_count=2),
    "32-pause": Scenario(node_count=32, receiver_count=31, fault="pause"),
    "32-disk": Scenario(node_count=32, receiver_count=31, fault="disk"),
    "32-pause-light": Scenario(node_count=32, receiver_count=31, fault="pause", rate=30_000),
    "32-disk-light": Scenario(node_count=32, receiver_count=31, fault="disk", rate=30_000),
    "index": Scenario(rate=75_000, **INDEX_OPTIONS),
    "index-gzip": Scenario(compression="gzip", rate=240_000, **INDEX_OPTIONS),
}


def fetch_text(node, path):
    with urllib.request.urlopen(f"http://{node['api']}{path}", timeout=30) as response:
        return response.read().decode()


def sum_metrics(nodes):
    totals = collections.Counter()
    for node in nodes:
        for name, value in re.findall(r"^flowdedup_(\w+)(?:\{.*\})? (\S+)$", fetch_text(node, "/metrics"), re.M):
            totals[name] += float(value)
    return totals


def wait_for_placement(directory, cluster):
    """Returns the nodes once each has partitions and no count has changed for 3 s."""
    manifest_path = os.path.join(directory, "cluster.json")
    while not os.path.exists(manifest_path) and cluster.poll() is None:
        time.sleep(0.2)
    with open(manifest_path) as manifest:
        nodes = json.load(manifest)["nodes"]
    history = []
    while len(history) < 4 or history[-4] != history[-1] or min(history[-1]) == 0:
        time.sleep(1)
        history.append([node["partition_count"] for node in json.loads(fetch_text(nodes[0], "/api/v1/status"))["nodes"]])
    return nodes


def pause_repeatedly(pid, load):
    while load.poll() is None:
        time.sleep(1.7)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(pid, signal.SIGCONT)


def measure_takeover(nodes, scenario):
    """Kills the last node, and measures the time until every window that had closed by then is decided."""
    survivors = nodes[:-1]
    before, start = sum_metrics(survivors), time.time()
    os.kill(nodes[-1]["pid"], signal.SIGKILL)
    while True:
        time.sleep(0.2)
        status = json.loads(fetch_text(nodes[0], "/api/v1/status"))
        has_moved = all(node["partition_count"] == 0 for node in status["nodes"] if node["id"] == nodes[-1]["id"])
        if "time" in status and has_moved and status["decision_lag_seconds"] < time.time() - start:
            break
    takeover_seconds = time.time() - start
    time.sleep(scenario.window_seconds)
    after = sum_metrics(survivors)
    return {
        "takeover_s": round(takeover_seconds, 1),
        "derived_indexes": after["stream_derived_indexes_total"] - before["stream_derived_indexes_total"],
        "derivation_s": round(after["stream_derivation_seconds_total"] - before["stream_derivation_seconds_total"], 2),
    }


def digest_decisions(node, scenario, load_end):
    """Hashes each fingerprint's total count, once every window is decided. Correct variants have equal digests."""
    def get_cursor():
        now = time.time()
        return now - scenario.window_seconds - json.loads(fetch_text(node, "/api/v1/stats"))["decision_lag_seconds"]

    while get_cursor() < load_end:
        time.sleep(0.3)
    counts = collections.Counter()
    for bucket in json.loads(fetch_text(node, "/api/v1/buckets"))["buckets"]:
        for line in fetch_text(node, f"/api/v1/buckets/{bucket['start']}/representatives").splitlines():
            counts[re.search(r'"fingerprint":"(\w+)"', line)[1]] += int(re.search(r'"occurrence_count":(\d+)', line)[1])
    return f"{sum(counts.values())}:{hashlib.sha256(repr(sorted(counts.items())).encode()).hexdigest()[:8]}"


def measure_load(binary_directory, nodes, scenario, seed):
    before = sum_metrics(nodes)
    load = subprocess.Popen([
        os.path.join(binary_directory, "bench"), f"--seed={seed}", f"--rate={scenario.rate}", "--max-p99=1m",
        "--endpoint=" + ",".join(node["otlp_grpc"] for node in nodes[:scenario.receiver_count]),
        "--pid=" + ",".join(str(node["pid"]) for node in nodes), f"--compression={scenario.compression}",
        f"--flows={scenario.flow_count}", f"--services={scenario.service_count}", f"--window={scenario.window_seconds}s",
        f"--warmup={scenario.warmup_seconds}s", f"--duration={scenario.duration_seconds}s",
    ], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if scenario.fault == "pause":
        pause_repeatedly(nodes[-1]["pid"], load)
    output = load.communicate()[0]
    if load.returncode != 0:
        raise RuntimeError(output)
    after = sum_metrics(nodes)
    span_count = int(re.search(r"acknowledged (\d+) spans", output)[1])
    return {
        "cpu_ns": sum(map(int, re.search(r"server CPU: (\d+) ns/span user, (\d+)", output).groups())),
        "network_bytes": round((after["peer_sent_bytes_total"] - before["peer_sent_bytes_total"]) / span_count),
        "disk_bytes": int(re.search(r"disk writes: (\d+)", output)[1]),
        "stored_mb": round(after["stream_stored_bytes"] / 1e6),
        "latency": re.search(r"acknowledgement latency: (.*)", output)[1],
        "load_average": round(os.getloadavg()[0]),
    }


def run_variant(binary_directory, base_port, scenario, variant, seed, start_barrier):
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | ENVIRONMENTS[variant]
        if scenario.fault == "disk":
            environment["SLOW_DIRECTORY"] = f"{directory}/node-{scenario.node_count - 1}/"
        cluster = subprocess.Popen([
            os.path.join(binary_directory, scenario.binary), "up", f"--nodes={scenario.node_count}",
            f"--data-dir={directory}", f"--base-port={base_port}", "--bucket=1h",
            f"--window={scenario.window_seconds}s", f"--lookback={scenario.lookback_seconds}s",
        ], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            nodes = wait_for_placement(directory, cluster)
            start_barrier.wait(timeout=120)
            result = measure_load(binary_directory, nodes, scenario, seed)
            load_end = time.time()
            if scenario.fault == "kill":
                result |= measure_takeover(nodes, scenario)
            return result | {"digest": digest_decisions(nodes[0], scenario, load_end)}
        finally:
            cluster.terminate()
            cluster.wait()


def main():
    binary_directory, base_port = sys.argv[1], int(sys.argv[2])
    for name in sys.argv[3:]:
        scenario, seed = SCENARIOS[name], random.randrange(1, 1 << 32)
        start_barrier = threading.Barrier(len(scenario.variants))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            runs = [
                executor.submit(run_variant, binary_directory, base_port + 130 * index, scenario, variant, seed,
                                start_barrier)
                for index, variant in enumerate(scenario.variants)
            ]
        for variant, run in zip(scenario.variants, runs):
            result = {"error": repr(run.exception())} if run.exception() else run.result()
            print(json.dumps({"scenario": name, "variant": variant, "seed": seed} | result), flush=True)


if __name__ == "__main__":
    main()
