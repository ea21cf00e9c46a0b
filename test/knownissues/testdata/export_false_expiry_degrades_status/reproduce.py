#!/usr/bin/env python3
"""Sends representatives that link to stored traces until those expire. --control stops the links after 5 s."""
from __future__ import annotations
from reads_backend import list_undelivered, start_backend
from reads_cluster import *


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(lookback=300, options=[f"--export-endpoint={start_backend()}", "--retention=30s"]) as cluster:
        target_ids, paths = [], []
        for _ in range(3):
            cluster.wait_for_next_bucket()
            target_ids += [create_trace_id() for _ in range(8)]
            arrival = cluster.send_spans([create_span(value, 1, 0, "batch", f"publish {value}") for value in target_ids[-8:]])
            paths.append(f"/api/v1/buckets/{format_time(cluster.get_bucket_start(arrival))}/flows?service=batch")
        trace_ids, start = set(target_ids), time.time()
        while (responses := [cluster.call_node(0, "GET", path) for path in paths])[-1][0] != 404:
            assert time.time() - start < 120, "the buckets did not expire"
            has_links = not is_control or time.time() - start < 5
            spans = [create_span(create_trace_id(), 1, 0, "worker", f"job {create_trace_id()}", links=[target_id] if has_links else [])
                     for target_id in random.sample(target_ids, 4)]
            trace_ids.update(span["traceId"] for _, span in spans)
            cluster.send_spans(spans)
            time.sleep(0.2)
        time.sleep(15)
        undelivered, status = list_undelivered(trace_ids), cluster.run_command("status")[1]
        print(f"{len(trace_ids)} stored traces, of which the backend lacks {len(undelivered)}")
        print(status.split("Cluster time")[0])
        for index in range(cluster.node_count):
            metrics = cluster.call_node(index, "GET", "/metrics")[2].decode().splitlines()
            print([line for line in metrics if line.startswith(("flowdedup_export_expired", "flowdedup_export_failures", "flowdedup_export_lag"))])
        assert not undelivered, undelivered
        return "have not reached the export backend" in status


run_reproduction(reproduce_bug)
