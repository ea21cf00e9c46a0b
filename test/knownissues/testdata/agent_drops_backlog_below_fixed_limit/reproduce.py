#!/usr/bin/env python3
"""A service sends 200 spans/s through deploy/collector/agent.yaml, under a fixed limit of 300 spans/s. The node of the agent is
stopped for 45 s. --control leaves the stop out."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from connectors_cluster import *
from connectors_agent import Agent

with Cluster(has_credentials=True) as cluster:
    status, body = cluster.call_api(1, "/api/v1/services/limit", "POST", {"service": "batch", "mode": "fixed", "spans_per_second": 300})
    assert status == 200, body
    agent, send_times, start = Agent(cluster), {}, time.time()
    for number in range(400):
        if number == 25 and not IS_CONTROL:
            cluster.nodes[0].terminate()
        if number == 250 and not IS_CONTROL:
            cluster.start_node(0)
        trace_id = new_trace_id()
        spans = [build_span(trace_id, "step" if index else f"job-{number}", index + 1, min(index, 1)) for index in range(40)]
        assert agent.send_request(build_request("batch", spans)) == 200
        send_times[trace_id] = round(time.time() - start)
        time.sleep(max(0, start + (number + 1) / 5 - time.time()))
    # The queue is empty once the span of another service, which is queued last, is stored.
    assert agent.send_request(build_request("checkout", [build_span(last_id := new_trace_id(), "last")])) == 200
    assert wait_until(lambda: cluster.call_api(1, f"/api/v1/traces/{last_id}")[0] == 200, 90, 1), "the agent delivers nothing"
    list_missing = lambda: set(send_times) - {record["trace_id"] for record in cluster.read_sealed_records()}
    wait_until(lambda: not list_missing(), 30)
    lost_times = sorted(send_times[trace_id] for trace_id in list_missing())
    print("partial successes in the agent's log:", cluster.read_log("agent0").count("Partial success"), cluster.read_json("/api/v1/services"))
print(f"acknowledged by the agent: {len(send_times)} flows, never stored: {len(lost_times)}, sent in seconds {lost_times[:1] + lost_times[-1:]}")
sys.exit(1 if lost_times else 0)
