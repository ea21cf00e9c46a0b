#!/usr/bin/env python3
"""Destroys both copies of a winning trace with many links while its record is being written. A second trace of the flow replaces it.
--control destroys them before the writing starts. Requires root, unshare, ip and tc."""
from __future__ import annotations
import glob, os, shutil, signal, subprocess, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main

LINK_COUNT, TARGET_PREFIX = 100_000, "f00dfeed"


def send_trace(node: Any, links: Sequence[Any]) -> Any:
    trace_id = os.urandom(16).hex()
    status, headers, _ = node.send_spans([build_span(trace_id, 1, 0, "consume", links=links)], 30)
    if status != 200:
        raise HarnessError(f"a request got status {status}")
    return trace_id, int(headers["flowdedup-arrival-ms"])


def wait_for_content(node: Any, content: Any, timeout: float) -> None:
    """Polls the Raft write-ahead logs of node. This only times the fault."""
    deadline = time.time() + timeout
    while time.time() < deadline:
        for path in glob.glob(node.directory + "/raft/**/*.log", recursive=True):
            try:
                if content in open(path, "rb").read():
                    return
            except FileNotFoundError:
                pass
        time.sleep(0.02)
    raise HarnessError(f"no row of an unresolved link reached {node.name} in {timeout} s")


def run_scenario() -> bool | None:
    with Cluster(window=2, bucket=10, lookback=5) as cluster:
        nodes = cluster.start_nodes(3, options=["--shards=1"])
        survivor = nodes[2]
        survivor.wait_until_sealed(send_trace(survivor, [])[1])
        fingerprint = survivor.list_records("flows")[0]["fingerprint"]
        time.sleep((0.5 - time.time()) % cluster.bucket)
        # The requests of n0 have their second copy on n1.
        lost_id, _ = send_trace(nodes[0], [TARGET_PREFIX + os.urandom(12).hex() for _ in range(LINK_COUNT)])
        time.sleep(0.3)
        own_link = os.urandom(16).hex()
        intact_id, arrival = send_trace(survivor, [own_link])
        time.sleep(0.8)
        subprocess.check_call("tc qdisc add dev lo root tbf rate 100mbit burst 256kb latency 100ms".split())
        if "--control" not in sys.argv:
            wait_for_content(survivor, bytes.fromhex(fingerprint + TARGET_PREFIX), 20)
            time.sleep(0.3)
        for node in nodes[:2]:
            node.send_signal(signal.SIGKILL)
        subprocess.check_call("tc qdisc del dev lo root".split())
        for node in nodes[:2]:
            node.process.wait()
            shutil.rmtree(node.directory)
            node.start_process()
        survivor.wait_until_sealed(arrival)
        record = survivor.list_records()[-1]
        if record["trace_id"] != intact_id:
            raise HarnessError("the first trace was stored before the fault" if record["trace_id"] == lost_id else "the second trace was not stored")
        stored_links = [link["traceId"] for resource in record["traces"]["resourceSpans"] for scope in resource["scopeSpans"] for span in scope["spans"] for link in span["links"]]
        log_message(f"the second trace is the representative; links in the stored spans: {len(stored_links)}; unresolved_links: {len(record['unresolved_links'])},",
                    f"of the lost trace: {sum(target.startswith(TARGET_PREFIX) for target in record['unresolved_links'])};",
                    "links_unresolved:", survivor.read_api("/stats")["links_unresolved"])
        return record["unresolved_links"] != stored_links


run_main(run_scenario)
