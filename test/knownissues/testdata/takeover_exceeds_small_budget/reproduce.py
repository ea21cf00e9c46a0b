#!/usr/bin/env python3
"""Fills the assembly memory of three nodes with open traces and kills one. The others exceed their memory budget.
--control kills none."""
import os, subprocess, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

BUDGET_MEBIBYTES = 256  # the lowest that a node accepts

def is_assembly_full(cluster: Cluster) -> bool:
    lines = cluster.call_node(0, 2, "GET", "/metrics")[2].decode().splitlines()
    values = dict(line.split() for line in lines if line.startswith("flowdedup_assembly_memory_"))
    return bool(values) and float(values["flowdedup_assembly_memory_bytes"]) >= float(values["flowdedup_assembly_memory_limit_bytes"])

with Cluster(window="60s", bucket="60s", lookback="60s", memory_budget=f"{BUDGET_MEBIBYTES}MiB", disk_budget="8GiB") as cluster:
    endpoints = ",".join(cluster.get_address(index, 0) for index in range(3))
    with subprocess.Popen([os.environ["FLOWDEDUP"], "gen", f"--endpoint={endpoints}", f"--rate={BUDGET_MEBIBYTES * 1200}", "--duration=90s",
            "--flows=100", "--services=20", "--retry-timeout=1s", "--batch-timeout=1s"], stdout=subprocess.DEVNULL) as load:
        while not is_assembly_full(cluster):
            if load.poll() is not None:
                exit_with_harness_error("the load has not filled the assembly memory")
            time.sleep(0.5)
        time.sleep(8)
        print(f"peak MiB before the failure: {cluster.get_peak_mebibytes()}")
        if "--control" not in sys.argv:
            cluster.kill_node(2)
        time.sleep(20)
        load.kill()
    peaks = cluster.get_peak_mebibytes()
    print(f"peak MiB after it: {peaks}")
    sys.exit(1 if max(peaks) > BUDGET_MEBIBYTES else 0)
