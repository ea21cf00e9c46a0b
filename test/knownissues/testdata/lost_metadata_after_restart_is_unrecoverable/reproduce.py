"""Kills all six nodes, restarts the three without a metadata replica, and runs `declare-lost`.

--control keeps one of those three running.
"""
import os, signal, sys, time
from operator_cluster import Cluster, build_span, log_message, run_main


def reproduce_bug() -> bool:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(6)
        nodes[3].send_spans([build_span(os.urandom(16).hex(), 1, 0, f"flow-{index}") for index in range(100)])
        nodes[3].wait_until_sealed()
        restarted = nodes[4:] if "--control" in sys.argv else nodes[3:]
        for node in nodes[:3] + restarted:
            node.stop_process(signal.SIGKILL)
        for node in restarted:
            node.start_process()
        time.sleep(5)
        for node in nodes[3:] * 2:
            exit_code, output = node.run_command("node", "declare-lost", "n0", "n1", "n2")
            log_message(f"declare-lost on {node.id}:", exit_code, output)
            if exit_code == 0:
                node.require_command("status", "--wait", timeout=120)
                record_count = len(node.list_records())
                log_message(record_count, "of 100 records remain")
                # A shard may have had all of its replicas on the destroyed nodes.
                return record_count == 0 or record_count < 100 and not node.list_buckets()[0]["may_have_lost_spans"]
            time.sleep(3)
        log_message(nodes[3].describe_status())
        return True


run_main(reproduce_bug)
