#!/usr/bin/env python3
"""Two batch consumers of the same producers: a group at 60% of max_group_traces is truncated and loses members."""
from __future__ import annotations
import os, random, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from links_cluster import *

MAX_GROUP_TRACES = int(os.environ.get("MAX_GROUP_TRACES", 100_000))  # The default setting.
PRODUCER_COUNT, UPSTREAM_COUNT = MAX_GROUP_TRACES * 6 // 10, 10
# A link waits if its target is older than (window + lookback) / 2, which is 16 s. In the control no link waits.
RARE_CONSUMER_DELAY = 14 if "--control" in sys.argv else 24


def create_id() -> int:
    return random.getrandbits(127) + 1


def sleep_until(moment: Any) -> None:
    time.sleep(max(moment - time.time(), 0))


def encode_consumer(trace_id: Any, name: str, targets: Sequence[Any]) -> list[bytes]:
    return [encode_span(trace_id, 1, 0, name)] + [
        encode_span(trace_id, 2 + offset, 1, "process", targets[offset:offset + 128]) for offset in range(0, len(targets), 128)]


with Cluster(bucket_ms=10000, lookback_ms=30000, flags=[f"--max-group-traces={MAX_GROUP_TRACES}"], memory="1GiB") as cluster:
    producers, upstream = [create_id() for _ in range(PRODUCER_COUNT)], [create_id() for _ in range(UPSTREAM_COUNT)]
    first_consumer, rare_consumer = create_id(), create_id()
    # The last producers each link to one upstream trace.
    upstream_links = dict(zip(sorted(producers)[-UPSTREAM_COUNT:], upstream))
    spans = [encode_span(trace_id, 1, 0, "publish", [upstream_links[trace_id]] if trace_id in upstream_links else [])
             for trace_id in upstream + producers]
    first_spans = encode_consumer(first_consumer, "consume", producers)
    rare_spans = encode_consumer(rare_consumer, "rare consume", producers + [first_consumer])

    start = (time.time() + 1) // 10 * 10 + 11.2
    # Unlinked traces of the same flows come one report interval earlier, so that the linked ones are repeats.
    sleep_until(start - 1)
    cluster.send_protobuf([encode_span(create_id(), 1, 0, "publish")])
    sleep_until(start)
    for offset in range(0, len(spans), 5000):
        cluster.send_protobuf(spans[offset:offset + 5000], service="shop")
    sleep_until(start + 11)
    cluster.send_protobuf(encode_consumer(create_id(), "consume", [0] * PRODUCER_COUNT), service="consumer")
    sleep_until(start + 12)
    cluster.send_protobuf(first_spans, service="consumer")
    sleep_until(start + RARE_CONSUMER_DELAY)
    arrival = cluster.send_protobuf(rare_spans, service="consumer")

    if not cluster.wait_until_sealed(arrival):
        exit_with_harness_error("the bucket is not sealed")
    record = next(record for record in cluster.list_records(arrival) if record["root_name"] == "rare consume")
    expected_count = 2 + PRODUCER_COUNT + UPSTREAM_COUNT
    stored_count = sum(cluster.read_api(f"/traces/{trace_id:032x}") is not None for trace_id in upstream)
    print(f"expected: {expected_count} members of at most {MAX_GROUP_TRACES}, truncated false")
    print(f"observed: {record['member_count']} members, truncated {record['truncated']}, "
          f"{len(record['unresolved_links'])} unresolved links; {stored_count} of {UPSTREAM_COUNT} upstream traces are stored")
sys.exit(1 if record["truncated"] or record["member_count"] != expected_count else 0)
