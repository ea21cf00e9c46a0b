#!/usr/bin/env python3
"""Sends 1,000 doubles below 100 through deploy/collector/agent.yaml. --control rounds them to 3 decimals."""
from __future__ import annotations
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
import random
from reports_backend import *
from reports_cluster import *


def check_bug(is_control: bool) -> bool | None:
    generator, trace_id = random.Random(1), create_trace_id()
    values = {f"value.{index}": round(generator.random() * 100, 3 if is_control else 20) for index in range(1000)} | {"total": 0.3 if is_control else 0.1 + 0.2}
    config = open(os.path.join(os.environ["FLOWDEDUP_SOURCE"], "deploy/collector/agent.yaml")).read()
    config = re.sub(r"    tls:\n(      .*\n)+", "    tls: {insecure: true}\n", config) + "  telemetry: {metrics: {level: none}}\n"
    with Cluster() as cluster:
        agent_port = cluster.port + 16
        start_collector(cluster, config, agent_port, {"QUEUE_DIRECTORY": cluster.directory + "/queue", "FLOWDEDUP_ENDPOINT": f"127.0.0.1:{cluster.grpc_port}",
                                                      "OTLP_GRPC_ADDRESS": f"127.0.0.1:{agent_port + 1}", "OTLP_HTTP_ADDRESS": f"127.0.0.1:{agent_port}"})
        cluster.send_spans([build_span(trace_id, 1, 0, "shop", "score", values)], agent_port)
        wait_until(lambda: call_http(cluster.api_port, "GET", "/api/v1/traces/" + trace_id)[0] == 200, 60, "stored trace")
        attributes = cluster.get_json("/api/v1/traces/" + trace_id)["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"]
    changed = [(values[attribute["key"]], attribute["value"]) for attribute in attributes if attribute["value"].get("doubleValue") != values[attribute["key"]]]
    print(f"{len(changed)} of {len(values)} doubles were changed, such as {changed[:2] + changed[-1:]}")
    return bool(changed)


run_reproduction(check_bug)
