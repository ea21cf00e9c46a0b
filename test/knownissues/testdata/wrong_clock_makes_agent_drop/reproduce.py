#!/usr/bin/env python3
"""The wall clock of the agent's node is 400 days ahead for 20 s. With --control, that node is down for 20 s instead."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *
from clocks_agent import Agent


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        cluster.create_credentials()
        nodes = cluster.start_nodes(3)
        agent = Agent(cluster, nodes[1])
        if IS_CONTROL:
            nodes[1].stop_process(signal.SIGKILL)
        else:
            nodes[1].set_wall_offset(400 * DAY)
        time.sleep(20)
        log_message("/readyz of n1:", nodes[1].get_probe_status("/readyz"), nodes[0].describe_status())
        nodes[1].set_wall_offset(0)
        if IS_CONTROL:
            nodes[1].start_process()
        time.sleep(5)
        agent.is_sending = False
        time.sleep(45)
        stored_count = nodes[0].count_stored_traces(agent.trace_ids)
        log_message(f"{stored_count} of {len(agent.trace_ids)} traces are stored")
        log_message("dropped:", agent.find_log_line("Dropping data"))
        return stored_count < len(agent.trace_ids)


run_main(run_scenario)
