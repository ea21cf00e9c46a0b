#!/usr/bin/env python3
"""An HTTP/1.0 client gets a shortened bucket as a complete response. --control: HTTP/1.1."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
import socket

FLOW_COUNT = 4000


def reproduce(is_control: bool) -> bool | None:
    with Cluster(bucket=10, options=["--retention=20s"]) as cluster:
        spans = [create_span(create_trace_id(), 1, 0, "api", f"GET /{index}", attributes={"body": "x" * 8000}) for index in range(FLOW_COUNT)]
        start = cluster.wait_for_next_bucket()
        for index in range(0, FLOW_COUNT, 500):
            assert cluster.send_spans(spans[index:index + 500]) < start + 10_000
        cluster.wait_until_sealed(start)
        path = f"/api/v1/buckets/{format_time(start)}/traces"
        assert len(cluster.get_lines(path)) == FLOW_COUNT
        connection = socket.create_connection(("127.0.0.1", cluster.base_port + 2))
        connection.sendall(f"GET {path} HTTP/1.{int(is_control)}\r\nHost: localhost\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        body = b""
        try:
            # The download is slow until the bucket has expired.
            while cluster.call_node(1, "GET", path + "?limit=1")[0] != 404:
                body += response.read(50_000)
                time.sleep(0.5)
            time.sleep(2)
            body += response.read()
        except (http.client.HTTPException, ConnectionError) as error:
            print(f"status {response.status}; the client reports {type(error).__name__}")
            return False
        line_count = len([json.loads(line) for line in body.splitlines()])
        print(f"status {response.status}, no error, {line_count} valid lines of {FLOW_COUNT}")
        return response.status == 200 and line_count < FLOW_COUNT


run_reproduction(reproduce)
