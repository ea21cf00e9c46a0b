#!/usr/bin/env python3
"""/services omits the counts of nodes that do not answer. --control: no fault."""
from __future__ import annotations
import os, sys
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *


def reproduce(is_control: bool) -> bool | None:
    with Cluster() as cluster:
        for index, service in enumerate(["cart", "checkout", "payment"]):
            arrival = cluster.send_spans([create_span(create_trace_id(), 1, 0, service, "call") for _ in range(1000)], index)
        cluster.wait_until_sealed(arrival)

        def read_counts() -> Any:
            status, _, body = cluster.call_node(0, "GET", "/api/v1/services")
            response = json.loads(body)
            # An error, or a further field that can name the missing nodes, is a correct answer.
            if status == 200 and set(response) == {"from", "to", "services"}:
                return {service["name"]: service["spans_accepted"] for service in response["services"]}

        expected = {"cart": 1000, "checkout": 1000, "payment": 1000}
        assert read_counts() in (expected, None)
        has_bug = False
        for index in [2, 1]:
            if not is_control:
                cluster.processes[index].send_signal(signal.SIGSTOP)
            time.sleep(5)
            has_bug |= read_counts() not in (expected, None)
            print(cluster.run_command("status")[1].split(":")[0], cluster.run_command("services")[1], sep="\n")
        return has_bug


run_reproduction(reproduce)
