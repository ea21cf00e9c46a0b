"""Restarts all three replicas of a shard with empty disks, and runs the command that `status` then names.

--control declares those nodes lost before it restarts them.
"""
import os, shutil, signal, sys, time
from operator_cluster import Cluster, build_span, log_message, run_main

FLOW_COUNT = 100


def reproduce_bug() -> bool:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(8)
        survivor, emptied, emptied_ids = nodes[0], nodes[3:], [node.id for node in nodes[3:]]
        survivor.send_spans([build_span(os.urandom(16).hex(), 1, 0, f"flow-{index}") for index in range(FLOW_COUNT)])
        survivor.wait_until_sealed()
        time.sleep(20)  # Replicas are still being balanced.
        survivor.require_command("status", "--wait")
        for node in emptied:
            node.stop_process(signal.SIGKILL)
            shutil.rmtree(node.directory)
        time.sleep(6)
        log_message([problem["remedy"] for problem in survivor.read_api("/status")["problems"] if "down:" in problem["description"]])
        if "--control" in sys.argv:
            survivor.require_command("node", "declare-lost", *emptied_ids)
        for node in emptied:
            node.start_process()
        if "--control" not in sys.argv:
            survivor.declare_emptied_nodes_lost()
        is_sealed = survivor.wait_until_sealed(is_required=False)
        log_message(survivor.describe_status())
        if not is_sealed:
            return True
        # The balancer occasionally leaves every shard a replica on one of the three survivors. All records then remain.
        record_count = len(survivor.list_records())
        log_message(record_count, "of", FLOW_COUNT, "records remain")
        return record_count < FLOW_COUNT and not survivor.list_buckets()[0]["may_have_lost_spans"]


run_main(reproduce_bug)
