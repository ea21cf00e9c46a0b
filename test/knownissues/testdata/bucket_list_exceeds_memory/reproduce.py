#!/usr/bin/env python3
"""Lists the buckets of a cluster that is 300 days old, with bucket 10s and retention 365d. With --control, it is 1 day old."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *

BUDGET_MIB = 512


def read_peak_memory_mib(node: Any) -> int:
    with open(f"/proc/{node.process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


def run_scenario() -> bool | None:
    with Cluster(["--window=2s", "--bucket=10s", "--lookback=10s", "--retention=365d"]) as cluster:
        age = (1 if IS_CONTROL else 300) * DAY
        nodes = cluster.start_nodes(3, wall_offsets={index: -age for index in range(3)})
        for node in nodes:
            node.process.kill()
            node.process.wait()
        for node in nodes:
            node.set_wall_offset(0)
            node.start_process()
        nodes[0].wait_until_ready()
        nodes[0].store_flows(10)
        time.sleep(10)
        log_message("peak memory before, in MiB:", read_peak_memory_mib(nodes[0]))
        for node, command in zip(nodes, ("flows", "buckets", "changes")):
            start_time = time.time()
            code, output = node.run_command(command, timeout=80)
            log_message(f"{command}: exit {code} after {time.time() - start_time:.1f} s, peak {read_peak_memory_mib(node)} MiB:", output[:120].split("\n")[0])
        # Reads may use an eighth of the budget plus 512 MiB, besides the node's other memory.
        return max(map(read_peak_memory_mib, nodes)) > 2 * BUDGET_MIB


run_main(run_scenario)
