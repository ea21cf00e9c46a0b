#!/usr/bin/env python3
"""Opens a flow whose linked trace is the second stored window of its ID. --control gives the first window another ID."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
from reads_page import read_page_text


def reproduce_bug(is_control: bool) -> bool:
    with Cluster() as cluster:
        order_id, batch_id = create_trace_id(), create_trace_id()
        cluster.send_spans([create_span(create_trace_id() if is_control else order_id, 1, 0, "web", "POST /order")])
        time.sleep(cluster.window + cluster.lookback + 3)
        arrival = cluster.send_spans([create_span(batch_id, 1, 0, "batch", "run batch"),
                                      create_span(order_id, 2, 1, "worker", "capture payment", is_error=True, links=[batch_id], kind=5),
                                      create_span(order_id, 3, 2, "worker", "INSERT captures", is_error=True)])
        cluster.wait_until_sealed(arrival)
        bucket = format_time(cluster.get_bucket_start(arrival)).replace(".000", "")
        (record,) = cluster.get_lines(f"/buckets/{bucket}/representatives?service=batch")
        stored = json.dumps(record)
        assert record["trace_ids"] == [batch_id, order_id] and "capture payment" in stored and "POST /order" not in stored, record
        text = read_page_text(cluster, f"#/flow?fingerprint={record['fingerprint']}&bucket={bucket}", ".member .description")
        print(text := " ".join(text.split("Linked traces")[1].split()))
        return "capture payment" not in text or "failing" not in text


run_reproduction(reproduce_bug)
