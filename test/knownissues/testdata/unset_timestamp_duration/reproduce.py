#!/usr/bin/env python3
"""Roots have one unset timestamp: a start of 0, an end of 0 or an end of -1. --control sets both."""
from __future__ import annotations
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reports_cluster import *


def check_bug(is_control: bool) -> bool | None:
    now_ns = time.time_ns()
    cases = {"start 0": (0, now_ns), "end 0": (now_ns, 0), "end -1": (now_ns, 2**64 - 1)}
    has_bug = False
    with Cluster() as cluster:
        cluster.send_spans([build_span(create_trace_id(), 1, 0, "shop", name, start_ns=now_ns if is_control else start_ns,
                                       duration_ns=10**7 if is_control else end_ns - start_ns) for name, (start_ns, end_ns) in cases.items()])
        cluster.wait_for_sealing()
        for record in cluster.list_records():
            histogram, printed = record["root_duration"], cluster.run_command("trace", record["trace_id"]).splitlines()[1].split()[2]
            print(f"{record['root_name']}: `trace` prints {printed}; root_duration is {histogram}")
            has_bug |= printed.startswith("-4") or any(not 0 <= bound < 3600 for bound in histogram["p50_bounds_seconds"] or [])
    return has_bug


run_reproduction(check_bug)
