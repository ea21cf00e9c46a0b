"""Removes the three founders, and starts them with empty directories and their previous options.

--control removes only two of them.
"""
import os, shutil, sys
from operator_cluster import Cluster, HarnessError, build_span, log_message, run_main, wait_until


def reproduce_bug() -> bool:
    with Cluster() as cluster:
        nodes = cluster.start_nodes(6)
        removed, survivor = nodes[:2 if "--control" in sys.argv else 3], nodes[3]
        for action in ("drain", "remove"):
            survivor.require_command("node", action, *[node.id for node in removed], timeout=180)
        survivor.require_command("status", "--wait")
        wait_until(lambda: not any(node.is_running() for node in removed), 60, "exit of the removed nodes")
        for node in removed:
            shutil.rmtree(node.directory)
            node.start_process()
        if not removed[0].wait_until_ready(is_required=False):
            return False
        trace_id = os.urandom(16).hex()
        status, headers, _ = removed[0].send_spans([build_span(trace_id, 1, 0, "unique-flow")])
        if status != 200:
            raise HarnessError(f"the request has status {status}")
        survivor.wait_until_sealed(int(headers["flowdedup-arrival-ms"]))
        status = survivor.send_request(2, "GET", f"/api/v1/traces/{trace_id}")[0]
        log_message("n0:", removed[0].describe_status())
        log_message("n3:", survivor.describe_status())
        log_message("GET on n3 of the trace that n0 has acknowledged:", status)
        return status == 404


run_main(reproduce_bug)
