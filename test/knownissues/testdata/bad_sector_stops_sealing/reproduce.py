#!/usr/bin/env python3
"""One unreadable sector in a shard leader's Pebble files stops the sealing of every bucket.

--control omits the damage. --truncate cuts the file at that sector instead."""
from __future__ import annotations
import os, re, signal, sys, time
from typing import Any, Sequence
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from storage_cluster import Cluster, log, make_bad_sector, parse_time, run_main

def find_header_location(cluster: Cluster, index: int, trace_ids: Sequence[Any]) -> Any:
    """Returns (trace_id, path, offset) for the first of trace_ids whose lookup reads a copy of its ID from a blob file."""
    contents = {path: open(path, "rb").read() for path in cluster.list_files(index, "raft/pebble/*.blob")}
    for trace_id in trace_ids:
        # A successful lookup caches the page, so all copies of the ID fail at once, and the failed read selects one.
        candidates = [(path, match.start()) for path in contents for match in re.finditer(re.escape(bytes.fromhex(trace_id)), contents[path])]
        cluster.set_rules(index, *(make_bad_sector(*candidate) for candidate in candidates))
        cluster.call_api(index, "/api/v1/traces/" + trace_id, timeout=1)
        for name, start, size in re.findall(r"read \S+/(\S+) offset (\d+) size (\d+)", open(f"{cluster.directory}/faults{index}.log").read()):
            for path, offset in candidates:
                if path.endswith(name) and int(start) <= offset < int(start) + int(size):
                    return trace_id, path, offset

def main(is_control: bool) -> bool | None:
    with Cluster(3, shards=1) as cluster:
        for index in range(3):
            cluster.mount_fault_disk(index)
        cluster.start_nodes(); cluster.start_supervisor()
        generator, old_traces = cluster.start_generator("--rate=10000", "--duration=20s"), []
        for number in range(16):
            old_traces.append(cluster.send_trace(0, f"enqueue-{number}")); time.sleep(1)
        generator.wait()
        assert cluster.wait_for_sealing(60), "the first buckets are not sealed after 60 s"
        # The restarts stand for the passage of time: they flush the memtables and empty the block caches.
        for index in range(3):
            cluster.stop_node(index, signal.SIGTERM); cluster.start_node(index); time.sleep(2)
            assert cluster.wait_for_ok(60), "the status is not ok 60 s after a restart"
        time.sleep(12)
        leader, old_trace = cluster.find_shard_leader(), old_traces[0]
        if not is_control:
            location = find_header_location(cluster, leader, old_traces)
            assert location, "the headers of all old traces are in the block cache"
            old_trace, path, offset = location
            log("damaged", os.path.basename(path), "at offset", offset)
            if "--truncate" in sys.argv:
                os.truncate(path, offset); cluster.set_rules(leader)
            else:
                cluster.set_rules(leader, make_bad_sector(path, offset))
        cluster.start_generator("--rate=500")
        linking_trace, sent_time = cluster.send_trace(0, "dequeue", link_target=old_trace), time.time()
        bucket_end = (sent_time // 5 + 1) * 5
        while not (is_sealed := cluster.wait_for_sealing(20, sent_time)) and time.time() < bucket_end + 150:
            sealed_end = max(parse_time(bucket["end"]) for bucket in cluster.list_buckets() if bucket["state"] == "sealed")
            log(f"newest sealed bucket ended {time.time() - sealed_end:.0f} s ago; stream bytes {cluster.read_metric(0, 'stream_stored_bytes'):.0f};", cluster.describe_status())
        log("sealed:", bool(is_sealed), "exits:", cluster.exits, "leader:", cluster.find_shard_leader(), "was", leader)
        log(*[line for line in cluster.read_log(leader).splitlines() if "materializer worker" in line][-1:])
        return not is_sealed

run_main(main)
