#!/usr/bin/env python3
"""A group of four traces loses one, unmarked, because of unrelated link traffic in its shard. No fault is needed."""
from __future__ import annotations
import os, random, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from links_cluster import *

MAX_GROUP_TRACES = int(os.environ.get("MAX_GROUP_TRACES", 1000))
# One traversal takes tasks with up to 8,192 members. The control stays below that.
UNRELATED_GROUP_COUNT = 4000 if "--control" in sys.argv else 10000
BUCKET_SECONDS = 20


def create_id() -> int:
    return random.getrandbits(127) + 1


def sleep_until(moment: Any) -> None:
    time.sleep(max(moment - time.time(), 0))


def encode_trace(trace_id: Any, name: str = "repeat", links: Sequence[Any] = ()) -> bytes:
    return encode_span(trace_id, 1, 0, name, links)


flags = ["--shards=1", "--partitions=16", f"--max-group-traces={MAX_GROUP_TRACES}"]
with Cluster(window_ms=1000, bucket_ms=BUCKET_SECONDS * 1000, lookback_ms=10000, flags=flags, memory="1GiB") as cluster:
    rare, target, source, follower, other_rare, hub = (create_id() for _ in range(6))
    # Each bucket's first "repeat" is an unlinked trace, so that all the linked ones are repeats.
    cluster.send_protobuf([encode_trace(create_id())])
    time.sleep(1.1)
    rare_arrival = cluster.send_protobuf([encode_trace(rare, "rare", [target]), encode_trace(target)])

    # The link to target is over 65 s old, so it waits until 45 s after the end of its source's bucket.
    bucket_start = (rare_arrival / 1000 + 66) // BUCKET_SECONDS * BUCKET_SECONDS + BUCKET_SECONDS
    bucket_end = bucket_start + BUCKET_SECONDS
    sleep_until(bucket_start - 15)
    cluster.send_protobuf([encode_trace(other_rare, "other rare")])
    sleep_until(bucket_start + 0.2)
    cluster.send_protobuf([encode_trace(create_id())])
    sleep_until(bucket_start + 1.2)
    # The unrelated hub also links to a stored trace that is over a lookback old, and its sources fill the provisional group.
    cluster.send_protobuf([encode_trace(source, links=[target]), encode_trace(hub, links=[other_rare])])
    for _ in range(MAX_GROUP_TRACES // 1000 + 1):
        cluster.send_protobuf([encode_trace(create_id(), links=[hub]) for _ in range(1000)], service="consumer")
    sleep_until(max(bucket_start + 9, time.time() + 4))
    follower_arrival = cluster.send_protobuf([encode_trace(follower, links=[source])])

    # Unrelated groups of three traces each grow in the step of the link cursor that ends the wait.
    unrelated_ids = [create_id() for _ in range(UNRELATED_GROUP_COUNT)]
    first_spans = [encode_trace(create_id(), f"flow {member}", [member]) + encode_trace(member) for member in unrelated_ids]
    second_spans = [encode_trace(create_id(), links=[member]) for member in unrelated_ids]
    sleep_until(bucket_end + 42)
    cluster.send_protobuf(first_spans, service="batch")
    sleep_until(bucket_end + 45)
    last_arrival = cluster.send_protobuf(second_spans, service="batch")

    if not cluster.wait_until_sealed(last_arrival):
        exit_with_harness_error("the buckets are not sealed")
    sleep_until(cluster.get_bucket_start(follower_arrival) / 1000 + BUCKET_SECONDS + 121)
    record = next(record for record in cluster.list_records(rare_arrival) if record["root_name"] == "rare")
    names = {f"{trace_id:032x}": name for name, trace_id in dict(rare=rare, target=target, source=source, follower=follower).items()}
    members = [names[trace_id] for trace_id in record["trace_ids"]]
    is_stored = cluster.read_api(f"/traces/{follower:032x}") is not None
    print("expected members:", list(names.values()))
    print("observed members:", members, "truncated:", record["truncated"], "unresolved_links:", record["unresolved_links"])
    print("follower is stored in any group:", is_stored)
    print("may_have_lost_spans:", any(bucket["may_have_lost_spans"] for bucket in cluster.read_api("/buckets")["buckets"]))
sys.exit(0 if len(members) == 4 else 1)
