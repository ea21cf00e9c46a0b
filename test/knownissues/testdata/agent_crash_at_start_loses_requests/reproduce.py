#!/usr/bin/env python3
"""Kills the shipped agent during an outage, and again while it starts. --control delays the second kill until it is ready."""
import signal
import sys
import time

from connectors_agent import Agent
from connectors_cluster import BASE_PORT, IS_CONTROL, Cluster, build_request, build_span, new_trace_id, wait_until


def check_bug() -> bool:
    with Cluster(has_credentials=True) as cluster:
        agent = Agent(cluster)
        environment = {"FLOWDEDUP_ENDPOINT": f"{cluster.get_host(0)}:{BASE_PORT}", "FLOWDEDUP_CREDENTIALS": f"{cluster.credentials}/ingest",
                       "QUEUE_DIRECTORY": f"{cluster.directory}/agent0-queue",
                       "OTLP_GRPC_ADDRESS": f"127.0.0.1:{agent.http_port - 1}", "OTLP_HTTP_ADDRESS": f"127.0.0.1:{agent.http_port}"}
        cluster.stop_node(0, signal.SIGTERM)
        trace_ids = {new_trace_id() for _ in range(20)}
        for index, trace_id in enumerate(trace_ids):
            spans = [build_span(trace_id, f"operation {index}")] + [
                build_span(trace_id, "query", span_id, 1, {"db.query.text": "SELECT name FROM accounts " * 12}) for span_id in range(2, 513)]
            if (status := agent.send_request(build_request("shop", spans))) != 200:
                raise RuntimeError(f"the agent returned status {status}")
        agent.process.kill()
        agent.process.wait()
        process = cluster.start_process("restart", agent.process.args, environment)
        message = "Everything is ready" if IS_CONTROL else "Fetching items left for dispatch"
        if not wait_until(lambda: message in cluster.read_log("restart"), 30, 0.0005):
            raise RuntimeError(f"the agent has not logged {message!r} after 30 s")
        time.sleep(0.008)
        process.kill()
        process.wait()
        cluster.start_node(0)
        agent.start_process()
        time.sleep(20)
        lost_ids = trace_ids - {record["trace_id"] for record in cluster.read_sealed_records()}
    if lost_ids == trace_ids:
        raise RuntimeError("the agent has delivered no request")
    print(f"{len(lost_ids)} of {len(trace_ids)} acknowledged requests were never stored")
    return bool(lost_ids)


sys.exit(int(check_bug()))
