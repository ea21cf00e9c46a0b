#!/usr/bin/env python3
"""Runs two clusters side by side under the same load, one with `mask`, and prints the CPU time of their nodes.

Usage: compare.py BINARY BASE_PORT (direct | agent) [GEN_FLAG...]
"""

import json
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

binary, base_port, uses_agent, generator_flags = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "agent", sys.argv[4:]
seed = random.getrandbits(32)


def start_process(stack: ExitStack, *arguments: str) -> None:
    process = stack.enter_context(subprocess.Popen([binary, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    stack.callback(process.terminate)


def start_cluster(stack: ExitStack, port: int, mask: str) -> list[dict]:
    description = Path(stack.enter_context(tempfile.TemporaryDirectory()), "cluster.json")
    start_process(stack, "up", f"--data-dir={description.parent}", f"--base-port={port}", "--window=5s", "--bucket=10m", "--lookback=5s")
    while not description.exists():
        time.sleep(0.2)
    nodes = json.loads(description.read_text())["nodes"]
    subprocess.run([binary, "config", "set", "--api", nodes[0]["api"], "--mask", mask], check=True, stdout=subprocess.DEVNULL)
    return nodes


def read_totals(nodes: list[dict]) -> tuple[float, int]:
    """Returns the CPU-seconds and the accepted spans."""
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    with urllib.request.urlopen(f"http://{nodes[0]['api']}/api/v1/stats") as response:
        return sum(int(field[13]) + int(field[14]) for field in fields) / 100, json.load(response)["spans_accepted"]


with ExitStack() as stack:
    clusters = [start_cluster(stack, base_port + 20 * index, mask) for index, mask in enumerate(("none", "card-numbers"))]
    for index, nodes in enumerate(clusters):
        endpoint, agent_port = ",".join(node["otlp_grpc"] for node in nodes), base_port + 20 * index + 16
        if uses_agent:
            start_process(stack, "agent", "--endpoint", endpoint,
                          f"--otlp-grpc=127.0.0.1:{agent_port}", f"--otlp-http=127.0.0.1:{agent_port + 1}")
            endpoint = f"127.0.0.1:{agent_port}"
        start_process(stack, "gen", "--endpoint", endpoint, f"--seed={seed}", *generator_flags)
    time.sleep(20)
    before = [read_totals(nodes) for nodes in clusters]
    time.sleep(30)
    after = [read_totals(nodes) for nodes in clusters]
    unmasked, masked = ((end[0] - start[0]) / (end[1] - start[1]) * 1e9 for start, end in zip(before, after))
    print(f"{(after[0][1] - before[0][1]) / 30:.0f} spans/s: {unmasked:.0f} ns a span, {masked:.0f} with masking, {masked / unmasked - 1:+.1%}")
