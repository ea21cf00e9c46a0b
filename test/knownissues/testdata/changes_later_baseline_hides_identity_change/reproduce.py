#!/usr/bin/env python3
"""Compares a bucket with a later baseline across a change of identity. --control makes the earlier bucket the baseline."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce_bug(is_control: bool) -> bool:
    with Cluster() as cluster:
        earlier = cluster.send_spans([create_span(create_trace_id(), 1, 0, "web", "GET /users/7")])
        status, output = cluster.run_command("config", "name-rule", "add", "--pattern", r"\d+", "--replacement", "{id}")
        assert status == 0, output
        wait_until(lambda: not cluster.get_json("/config")["scheduled"], 90, "the identity change")
        cluster.wait_for_next_bucket()
        later = cluster.send_spans([create_span(create_trace_id(), 1, 0, "web", "GET /users/7")])
        cluster.wait_until_sealed(later)
        current, baseline = (later, earlier) if is_control else (earlier, later)
        arguments = ["changes", "--from", format_time(current), "--to", format_time(current + 1),
                     "--baseline-from", format_time(baseline), "--baseline-to", format_time(baseline + 1)]
        print(cluster.run_command(*arguments)[1])
        changes = json.loads(cluster.run_command(*arguments, "--json")[1])
        assert changes["new_count"] == changes["vanished_count"] == 1, changes
        return not changes["identity_changed"]


run_reproduction(reproduce_bug)
