#!/usr/bin/env python3
"""Adds repeats to a group that expires while an unrelated link waits. --control omits that link."""
from __future__ import annotations
from reads_backend import list_undelivered, start_backend
from reads_cluster import *


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(lookback=80, options=[f"--export-endpoint={start_backend()}", "--retention=35s"]) as cluster:
        old_id, target_id = create_trace_id(), create_trace_id()
        cluster.send_spans([create_span(create_trace_id(), 1, 0, "batch", "list")])
        cluster.send_spans([create_span(old_id, 1, 0, "batch", "list")])
        time.sleep(26)
        cluster.wait_for_next_bucket()
        bucket = cluster.get_bucket_start(cluster.send_spans([create_span(target_id, 1, 0, "batch", "publish")]))
        time.sleep(16)
        # old_id is older than half of window + lookback, so this link waits for over 40 s.
        cluster.send_spans([create_span(create_trace_id(), 1, 0, "audit", "audit", links=[] if is_control else [old_id])])
        readable_ids, start = set(), time.time()
        while (response := cluster.call_node(0, "GET", f"/api/v1/buckets/{format_time(bucket)}/flows?service=batch"))[0] != 404:
            assert time.time() - start < 120, "the bucket did not expire"
            for line in response[2].splitlines() if response[0] == 200 else []:
                readable_ids.update(json.loads(line)["trace_ids"])
            # The representative of "job" has no link, so the repeats join no other group.
            arrival = cluster.send_spans([create_span(create_trace_id(), 1, 0, "worker", "job")])
            if 2000 < arrival - cluster.get_bucket_start(arrival) < 4500:
                cluster.send_spans([create_span(create_trace_id(), 1, 0, "worker", "job", links=[target_id]) for _ in range(3)])
            time.sleep(0.2)
        assert len(readable_ids) > 10, readable_ids
        time.sleep(5)
        cluster.wait_until_sealed(cluster.send_spans([create_span(create_trace_id(), 1, 0, "batch", "list")]))
        deadline = time.time() + 30
        while (undelivered := list_undelivered(readable_ids)) and time.time() < deadline:
            time.sleep(1)
        status = cluster.run_command("status")[1]
        print(f"{len(readable_ids)} readable members, of which the backend lacks {len(undelivered)}\n{status.split('Cluster time')[0]}")
        return bool(undelivered) or not is_control and "have not reached the export backend" in status


run_reproduction(reproduce_bug)
