#!/usr/bin/env python3
"""Ordinary load takes nodes with a memory budget of 80 MiB above that resident size. --control sends 1% of the spans."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from stress_cluster import *

with Cluster(memory_budget="80MiB") as cluster:
    endpoints = ",".join(cluster.get_address(index, 0) for index in range(cluster.node_count))
    rate = 150 if "--control" in sys.argv else 15_000
    subprocess.run([os.environ["FLOWDEDUP"], "gen", f"--endpoint={endpoints}", f"--rate={rate}", "--duration=40s", "--flows=10000"])
    peaks = cluster.get_peak_mebibytes()
    print(f"peak MiB {peaks}")
    if cluster.list_exited_nodes():
        exit_with_harness_error("a node has exited")
    sys.exit(1 if max(peaks) > 80 else 0)
