#!/usr/bin/env python3
"""Sends 900 traces/s in chains of 9,000, in which each trace links to the previous one and every 300th is a rare flow.
--control sends groups with the same members, but of depth 100."""
from __future__ import annotations
import glob, os, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main

TRACES_PER_SECOND, CHAIN_LENGTH, RARE_INTERVAL = 900, 9000, 300
TICK_SECONDS, DEADLINE_SECONDS, DURATION_SECONDS = 0.1, 120, 250


def send_spans(node: Any, spans: Sequence[Any]) -> None:
    status, _, body = node.send_spans(spans)
    if status != 200:
        raise HarnessError(f"a request got status {status}: {body.decode()}")


def measure_sealing_delay(node: Any) -> float:
    """Returns the seconds since the end of the oldest unsealed bucket."""
    return max([time.time() - parse_time(bucket["end"]) / 1000 for bucket in node.list_buckets() if bucket["state"] != "sealed"], default=0)


def measure_cpu_seconds(node: Any) -> Any:
    """Returns the seconds for which the node's threads have run, and for which they have waited for a core."""
    rows = [open(path).read().split() for path in glob.glob(f"/proc/{node.process.pid}/task/*/schedstat")]
    return tuple(round(sum(int(row[column]) for row in rows) / 1e9) for column in (0, 1))


def run_scenario() -> bool | None:
    with Cluster(window=2, bucket=5, lookback=10) as cluster:
        # The store may use half of the disk budget, and the groups take 1.2 GB.
        nodes = cluster.start_nodes(3, options=["--disk-budget=4GiB"])
        nodes[0].require_command("services", "unlimit", "checkout")  # The service would otherwise be limited for its use of the store.
        start_time, trace_count, previous_id, max_delay = time.time(), 0, None, 0
        for tick in range(round(DURATION_SECONDS / TICK_SECONDS)):
            time.sleep(max(start_time + tick * TICK_SECONDS - time.time(), 0))
            spans = []
            for _ in range(round(TRACES_PER_SECOND * TICK_SECONDS)):
                trace_id = os.urandom(16).hex()
                name = "step-" + trace_id if trace_count % RARE_INTERVAL == 0 else "step"
                spans.append(build_span(trace_id, 1, 0, name, links=[previous_id] if trace_count % CHAIN_LENGTH else []))
                trace_count += 1
                if len(spans) == 1 or "--control" not in sys.argv:
                    previous_id = trace_id
            send_spans(nodes[tick % 3], spans)
            if tick % 50 == 49:
                max_delay = max(max_delay, delay := measure_sealing_delay(nodes[0]))
                if tick % 200 == 199 or delay > DEADLINE_SECONDS:
                    status = nodes[0].read_api("/status")
                    log_message(f"oldest unsealed bucket: {delay:.0f} s after its end; health: {status['health']} ({status['summary'][:17]});",
                                "seconds running and waiting for a core:", [measure_cpu_seconds(node) for node in nodes], "load average:", round(os.getloadavg()[0]))
                if delay > DEADLINE_SECONDS:
                    break
        log_message(f"largest delay: {max_delay:.0f} s;", nodes[0].read_api("/stats"))
        return max_delay > DEADLINE_SECONDS


run_main(run_scenario)
