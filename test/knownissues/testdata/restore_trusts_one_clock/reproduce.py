#!/usr/bin/env python3
"""Restores a backup on new addresses, where one of three wall clocks is 8 days ahead. --control keeps the addresses."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(3)
        trace_ids, arrival_time = nodes[0].store_flows(50)
        nodes[0].wait_until_sealed(arrival_time)
        for node in nodes:
            node.process.send_signal(signal.SIGTERM)
        for node in nodes:
            node.process.wait(60)
            shutil.copytree(node.directory, node.directory + ".backup")
        # The bug requires that the node with the wrong clock wins the first election.
        for attempt in range(15):
            wrong_node = nodes[attempt % 3]
            for index, node in enumerate(nodes):
                shutil.rmtree(node.directory)
                shutil.copytree(node.directory + ".backup", node.directory)
                if not IS_CONTROL:
                    node.index, node.seeds = 3 + index, [3, 4, 5]
                node.set_wall_offset(8 * DAY if node is wrong_node else 0)
                node.start_process()
            time_error = nodes[0].get_time_error()
            log_message(f"wrong clock: {wrong_node.id}, leader: {cluster.find_leader(nodes[0]).id}, cluster time error: {time_error:.0f} s")
            if time_error > DAY or attempt == 14:
                time.sleep(12)
                stored_count = nodes[0].count_stored_traces(trace_ids)
                log_message(f"{stored_count} of {len(trace_ids)} traces remain;", nodes[0].describe_status())
                return stored_count < len(trace_ids)
            for node in nodes:
                node.stop_process(signal.SIGKILL)


run_main(run_scenario)
