#!/usr/bin/env python3
"""payment shares an agent with the limited service batch, whose retries hold back payment's spans. --control sets no limit."""
import sys
import time

from connectors_agent import Agent
from connectors_cluster import IS_CONTROL, Cluster, build_request, build_span, new_trace_id


def check_bug() -> bool:
    with Cluster(window=4, has_credentials=True) as cluster:
        # The shared agent stands for a Collector without the header of deploy/collector/agent.yaml.
        frontend_agent = Agent(cluster, 0)
        shared_agent = Agent(cluster, 1, overrides=["exporters.otlp_grpc.headers.flowdedup-on-limit=absent"])
        limit = {"service": "batch", "mode": "fixed", "spans_per_second": 0}
        if not IS_CONTROL and (status := cluster.call_api(0, "/api/v1/services/limit", "POST", limit)[0]) != 200:
            raise RuntimeError(f"setting the limit returned status {status}")
        time.sleep(4)
        for _ in range(80):
            trace_id = new_trace_id()
            statuses = [shared_agent.send_request(build_request("batch", [build_span(new_trace_id(), "job")])),
                        shared_agent.send_request(build_request("payment", [build_span(trace_id, "charge", 2, 1)])),
                        frontend_agent.send_request(build_request("frontend", [build_span(trace_id, "checkout")]))]
            if statuses != [200] * 3:
                raise RuntimeError(f"the agents returned the statuses {statuses}")
            time.sleep(0.25)
        records = [record for record in cluster.read_sealed_records() if record["root_service"] == "frontend"]
        for record in records:
            print(f"{record['bucket']}: {record['span_count']} of 2 spans, may_be_partial={record['may_be_partial']}, new={record['new']}")
        return any(record["span_count"] == 1 and not record["may_be_partial"] for record in records)


sys.exit(int(check_bug()))
