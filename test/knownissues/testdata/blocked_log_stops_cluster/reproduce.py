#!/usr/bin/env python3
"""The reader of the metadata leader's standard error stops, and the pipe is full. Then another node gets SIGTERM and restarts.

With --flood, a service causes an automatic limit instead of the restart. With --control, the pipe is not full.
"""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *
import fcntl


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes, pipes = [cluster.add_node(f"n{index}", index) for index in range(3)], {}
        for node in nodes:
            pipes[node.id] = os.pipe()
            node.log_output = pipes[node.id][1]
            node.start_process()
        for node in nodes:
            node.wait_until_ready()
        nodes[0].require_command("status", "--wait")
        leader = cluster.find_leader(nodes[0])
        observer, restarted = (node for node in nodes if node is not leader)
        read_end, write_end = pipes[leader.id]
        capacity = fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)
        os.read(read_end, capacity)
        if not IS_CONTROL:
            os.write(write_end, b"\n" * capacity)
        if "--flood" in sys.argv:
            subprocess.run([os.environ["FLOWDEDUP"], "gen", "--flood=unique-names,large-attributes", "--rate=20", "--batch-size=2", "--duration=25s",
                            "--retry-timeout=1s", f"--endpoint={observer.host}:{cluster.port}"], capture_output=True, timeout=90)
        else:
            restarted.stop_process()
            restarted.start_process()
        time.sleep(5)
        trace_ids, arrival_time = observer.store_flows(10)
        is_sealed = observer.wait_until_sealed(arrival_time, timeout=130, is_required=False)
        log_message(f"sealed: {bool(is_sealed)};", observer.describe_status())
        log_message("/healthz:", [node.get_probe_status("/healthz") for node in nodes], "/readyz:", [node.get_probe_status("/readyz") for node in nodes])
        if not is_sealed:
            os.read(read_end, capacity)
            observer.wait_until_sealed(arrival_time, timeout=60)
            log_message("after reading the pipe:", observer.count_stored_traces(trace_ids), "of 10 traces; first line:", os.read(read_end, capacity).split(b"\n")[0])
        return not is_sealed


run_main(run_scenario)
