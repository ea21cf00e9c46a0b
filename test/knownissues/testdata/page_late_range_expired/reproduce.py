#!/usr/bin/env python3
"""Opens the late spans of a range whose first buckets have expired. --control keeps the default retention."""
from __future__ import annotations
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reads_cluster import *
from reads_page import read_page_text


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(options=[] if is_control else ["--retention=20s"]) as cluster:
        trace_id = create_trace_id()
        start = format_time(cluster.get_bucket_start(cluster.send_spans([create_span(trace_id, 1, 0, "web", "GET /")])))
        time.sleep(cluster.window + 1)
        arrival = cluster.send_spans([create_span(trace_id, 2, 1, "mailer", "send", is_error=True)])
        cluster.wait_until_sealed(arrival)
        assert cluster.get_json(f"/late?from={start}")["services"][0]["service"] == "mailer"
        if not is_control:
            wait_until(lambda: parse_time(cluster.get_json("/buckets")["buckets"][0]["start"]) > arrival, 90, "expiry")
        print(cluster.run_command("late", "--from", start)[1])
        text = read_page_text(cluster, f"#/late?from={start}", "form.filters + * h2")
        print(text := " ".join(text[text.index("Services that miss"):].split()))
        return f"from {start[:19].replace('T', ' ')} UTC" in text and "mailer" not in text


run_reproduction(reproduce_bug)
