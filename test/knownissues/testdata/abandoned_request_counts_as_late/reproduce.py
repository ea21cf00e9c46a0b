#!/usr/bin/env python3
"""A proxy holds a request until its client has retried on another node, and delivers the FIN 1 s after the body.
With --control it delivers both together."""
import http.client, os, socket, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from operator_cluster import Cluster, HarnessError, build_span, encode_json_request, run_main


def run_scenario() -> bool:
    with Cluster(window=1, bucket=2, lookback=30) as cluster, socket.create_server(("127.0.0.1", 0)) as proxy:
        nodes = cluster.start_nodes(3, options=["--shards=2"])
        spans = [build_span(os.urandom(16).hex(), 1, 0, "pay")]
        client = http.client.HTTPConnection(*proxy.getsockname())
        client.request("POST", "/v1/traces", encode_json_request(spans), {"Content-Type": "application/json"})
        client.close()
        request = proxy.accept()[0].makefile("rb").read()
        if nodes[1].send_spans(spans)[0] != 200:
            raise HarnessError("the retry was not acknowledged")
        time.sleep(2)
        with socket.create_connection((nodes[0].host, cluster.port + 1)) as upstream:
            is_control = "--control" in sys.argv
            upstream.sendall(request, socket.MSG_MORE if is_control else 0)
            time.sleep(0 if is_control else 1)
        nodes[0].wait_until_sealed()
        return nodes[0].read_api("/stats")["spans_late"] > 0


run_main(run_scenario)
