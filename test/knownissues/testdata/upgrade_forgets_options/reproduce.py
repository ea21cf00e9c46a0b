#!/usr/bin/env python3
"""Upgrades three nodes that have --retention=30d, runs config set --retention 1d, and restarts them with unchanged options.
--control creates the cluster with this release."""
from __future__ import annotations
import os, shutil, signal, sys, time
from typing import Any
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, log_message, parse_time, run_main, wait_until


def restart_node(node: Any) -> None:
    node.stop_process()
    node.binary = os.environ["FLOWDEDUP"]
    node.start_process().wait_until_ready()
    node.require_command("status", "--wait")


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3, binary=os.environ["FLOWDEDUP" if "--control" in sys.argv else "FLOWDEDUP_OLD"], options=["--retention=30d"])
        leader_id = nodes[0].read_api("/status")["leader"]
        for node in sorted(nodes, key=lambda node: node.id == leader_id):
            restart_node(node)
        nodes[0].require_command("config", "set", "--retention", "1d")
        log_message("format version:", nodes[0].read_api("/config")["format_version"], [notice["description"] for notice in nodes[0].read_api("/status")["notices"]])
        for node in nodes:
            restart_node(node)
        retention = nodes[0].read_api("/config")["retention"]
        log_message("retention after the restarts:", retention)
        return retention != "24h0m0s"


run_main(run_scenario)
