#!/usr/bin/env python3
"""The metadata leader's certificate expires, because the renewed one was copied only to the other nodes. Then a follower is restarted.

With --clock, the leader's wall clock is 400 days ahead instead. With --control, the leader gets the renewed certificate too.
"""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from clocks_cluster import *


def run_scenario() -> bool | None:
    with Cluster() as cluster:
        cluster.create_credentials("--validity=30s")
        expiry_time = time.time() + 30
        nodes = cluster.start_nodes(3)
        leader = cluster.find_leader(nodes[0])
        observer, restarted = (node for node in nodes if node is not leader)
        subprocess.run([os.environ["FLOWDEDUP"], "credentials", "renew", cluster.credentials], check=True, capture_output=True)
        for node in nodes if IS_CONTROL or "--clock" in sys.argv else (observer, restarted):
            node.copy_credentials()
        while time.time() < expiry_time + 10:
            observer.store_flows(100)
            time.sleep(1)
        if "--clock" in sys.argv and not IS_CONTROL:
            leader.set_wall_offset(400 * DAY)
            time.sleep(10)
        log_message("before the restart:", observer.describe_status())
        restarted.stop_process()
        restarted.start_process()
        is_ready = restarted.wait_until_ready(120, is_required=False)
        log_message(f"{restarted.id} is ready: {bool(is_ready)};", observer.describe_status())
        return not is_ready


run_main(run_scenario)
