#!/usr/bin/env python3
"""Fills three nodes with records, and times the erasure of 1,000 random traces beside a verified load.

A bucket lasts 1 s. Each SECONDS:RATE is a phase of the filling; without any, DATA_DIRECTORY has been filled before.

Usage: week.py BINARY DATA_DIRECTORY BASE_PORT LOAD_RATE [SECONDS:RATE...]
"""

import json
import random
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

binary, data_directory, fill_phases = sys.argv[1], Path(sys.argv[2]), sys.argv[5:]
port, load_rate = map(int, sys.argv[3:5])
api = f"127.0.0.1:{port + 2}"
generator = [binary, "gen", "--endpoint", ",".join(f"127.0.0.1:{port + 4 * index}" for index in range(3))]


def get_text(path: str) -> str:
    with urllib.request.urlopen(f"http://{api}/api/v1/{path}") as response:
        return response.read().decode()


def get_json(path: str) -> Any:
    return json.loads(get_text(path))


def measure_cpu_seconds(directory: Path) -> float:
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(field[13]) + int(field[14]) for field in fields) / 100


def fill_store() -> None:
    for seconds, rate in (phase.split(":") for phase in fill_phases):
        subprocess.run([*generator, f"--rate={rate}", f"--duration={seconds}s", "--flows=1000000", "--services=1400", "--hosts=300"],
                       check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while get_json("stats")["decision_lag_seconds"] > 5:
        time.sleep(1)
    time.sleep(10)


def select_traces() -> list[str]:
    buckets = [bucket for bucket in get_json("buckets")["buckets"] if bucket["flow_count"] > 0]
    traces: set[str] = set()
    while len(traces) < 1000:
        path = f"buckets/{random.choice(buckets)['start']}/flows?limit=1&after={random.getrandbits(128):032x}"
        traces.update(json.loads(line)["trace_id"] for line in get_text(path).splitlines())
    return list(traces)


def time_erasure(directory: Path, arguments: list[str]) -> None:
    sizes = [len(log.read_text()) for log in sorted(directory.glob("node-*.log"))]
    start, cpu_seconds = time.time(), measure_cpu_seconds(directory)
    subprocess.run([binary, "erase", "--api", api, "--yes", *arguments], check=True, stdout=subprocess.DEVNULL)
    hidden = time.time()
    while not get_json("erasures")["complete"]:
        time.sleep(1)
    lines = [line for log, size in zip(sorted(directory.glob("node-*.log")), sizes)
             for line in log.read_text()[size:].splitlines()]
    pack_count = sum(int(line.split("pack_count=")[1].split()[0]) for line in lines if "pack_count=" in line)
    print(f"{arguments[0]}: hidden after {hidden - start:.1f} s, complete after {time.time() - start:.0f} s, "
          f"{pack_count} packs, {measure_cpu_seconds(directory) - cpu_seconds:.0f} CPU-seconds with the load")
    for step in ("replaced the packs", "purged the files"):
        print(" ", step, [line.split("duration=")[1] for line in lines if step in line][:4])


def run_experiment(directory: Path) -> None:
    while not (directory / "cluster.json").exists():
        time.sleep(0.2)
    fill_store()
    size = sum(path.stat().st_size for path in directory.glob("node-0/raft/pebble/*.rows"))
    bucket_count = sum(bucket["flow_count"] > 0 for bucket in get_json("buckets")["buckets"])
    print(f"{bucket_count} buckets, {get_json('stats')['representatives_stored']} records, {size / 1e9:.1f} GB of packs a node")
    traces = select_traces()
    load = subprocess.Popen([*generator, f"--rate={load_rate}", "--flows=2000", "--verify", "--api", api],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(10)
    start, cpu_seconds = time.time(), measure_cpu_seconds(directory)
    time.sleep(10)
    print(f"the load takes {(measure_cpu_seconds(directory) - cpu_seconds) / (time.time() - start):.2f} cores")
    time_erasure(directory, ["--trace", ",".join(traces)])
    time_erasure(directory, ["--where", '{ span.user.id = "absent" }'])
    load.send_signal(2)
    print(*[line for line in load.communicate()[0].splitlines()[-12:]
            if any(word in line for word in ("violations", "after a bucket", "latency", "error"))], sep="\n")


(data_directory / "cluster.json").unlink(missing_ok=True)
cluster = subprocess.Popen(
    [binary, "up", "--data-dir", data_directory, f"--base-port={port}", "--window=1s", "--bucket=1s", "--lookback=2s", "--pprof"],
    stdout=subprocess.DEVNULL)
try:
    run_experiment(data_directory)
finally:
    cluster.terminate()
    cluster.wait()
