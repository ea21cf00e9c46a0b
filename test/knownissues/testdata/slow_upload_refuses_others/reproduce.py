#!/usr/bin/env python3
"""Twenty clients on slow links upload 3 MB each at 200 kB/s, while another sends one request of 3 MB a second.
--control sends the same twenty requests at full speed, spread over the same time."""
import socket
import sys
import json
import threading
import time

from connectors_cluster import BASE_PORT, IS_CONTROL, Cluster, build_request, build_span, call_http, new_trace_id

CLIENT_COUNT, CHUNK_SIZE, CHUNK_INTERVAL = 20, 20_000, 0.1


def build_batch() -> dict:
    return build_request("batch", [build_span(new_trace_id(), "job", attributes={"sql": "x" * 5600}) for _ in range(512)])


def upload_batch(index: int, statuses: list[str]) -> None:
    body = json.dumps(build_batch()).encode()
    time.sleep(index * (0.7 if IS_CONTROL else 0.05))
    with socket.create_connection((Cluster.get_host(0), BASE_PORT + 1), timeout=40) as connection:
        connection.sendall(b"POST /v1/traces HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                           b"Content-Length: %d\r\n\r\n" % len(body))
        try:
            for offset in range(0, len(body), CHUNK_SIZE):
                connection.sendall(body[offset:offset + CHUNK_SIZE])
                time.sleep(0 if IS_CONTROL else CHUNK_INTERVAL)
            statuses.append(connection.recv(12)[9:].decode())
        except OSError:
            statuses.append("closed")


def check_bug() -> bool:
    with Cluster(memory="512MiB") as cluster:
        time.sleep(6)
        slow_statuses: list[str] = []
        threads = [threading.Thread(target=upload_batch, args=(index, slow_statuses)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        statuses, healths = [], set()
        for index in range(14):
            time.sleep(1)
            statuses.append(call_http(cluster.get_host(0), BASE_PORT + 1, "POST", "/v1/traces", build_batch())[0])
            cluster.send_request(build_request("frontend", [build_span(new_trace_id(), f"route {index}")]), 1)
            healths.add(cluster.read_json("/api/v1/status")["health"])
        for thread in threads:
            thread.join()
        records = [record for record in cluster.read_sealed_records() if record["root_service"] == "frontend"]
    marked_count = sum(bool(record.get("may_be_partial")) for record in records)
    print(f"uploads: {sorted(slow_statuses)}\nother requests: {statuses}\nhealth: {healths}")
    print(f"{marked_count} of {len(records)} new flows that went to another node are marked")
    return marked_count > 0 or any(status != 200 for status in statuses)


sys.exit(int(check_bug()))
