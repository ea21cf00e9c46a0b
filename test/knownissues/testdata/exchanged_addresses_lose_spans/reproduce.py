#!/usr/bin/env python3
"""Stops both holders of a stream and empties the disk of one. They restart with their addresses exchanged, the emptied one first.
--open-stream kills them, rolls the one disk back, and restarts the intact node once in between. --control keeps the addresses.
Requires root, unshare, ip and nft."""
from __future__ import annotations
import glob, os, shutil, signal, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
NODE_COUNT, CANDIDATES = 7, range(3, 7)
def list_logs(index: int) -> set[str]:
    return {os.path.basename(path) for path in glob.glob(cluster.get_data_directory(index) + "/streams/*.log")}
with Cluster(NODE_COUNT, window=30, bucket=10, lookback=30) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok" and not cluster.read_api(0, "/status")["is_catching_up"], 60):
        exit_with_harness_error("health is not ok after 60 s")
    trace_ids, is_open_stream = [], "--open-stream" in sys.argv
    for index in CANDIDATES if is_open_stream else ():
        cluster.pause_node(index)
        shutil.copytree(cluster.get_data_directory(index), f"{cluster.directory}/backup{index}")
        cluster.resume_node(index)
    for index in CANDIDATES:
        batch = [os.urandom(16).hex() for _ in range(25)]
        status, arrival, _ = cluster.send_spans(index, [(trace_id, 1, 0, "checkout", "rare-" + trace_id, []) for trace_id in batch])
        trace_ids += batch if status == 200 else []
    # Neither node of the pair is in the metadata group.
    pairs = [(a, b) for a in CANDIDATES for b in CANDIDATES if a < b and list_logs(a) & list_logs(b)]
    if len(trace_ids) != 100 or not pairs:
        exit_with_harness_error(f"{len(trace_ids)} of 100 spans are acknowledged, and the pairs of holders are {pairs}")
    emptied, intact = pairs[0]
    time.sleep(3)
    for index in (emptied, intact) if is_open_stream else ():
        cluster.pause_node(index)
    for index in (emptied, intact):
        cluster.kill_node(index, signal.SIGKILL if is_open_stream else signal.SIGTERM)
    shutil.rmtree(cluster.get_data_directory(emptied))
    if is_open_stream:
        os.rename(f"{cluster.directory}/backup{emptied}", cluster.get_data_directory(emptied))
        cluster.start_node(intact)
        time.sleep(3)
        cluster.kill_node(intact)
    first, second = emptied, intact
    if "--control" not in sys.argv:
        cluster.node_numbers[emptied], cluster.node_numbers[intact] = intact, emptied
        first, second = intact, emptied
    cluster.start_node(first)
    time.sleep(8)
    cluster.start_node(second)
    if not wait_until(lambda: cluster.is_sealed(0, arrival), 150, 1):
        exit_with_harness_error(f"the bucket is not sealed after 150 s: {cluster.read_api(0, '/status')}")
    stored_count = sum(cluster.read_api(0, "/traces/" + trace_id) is not None for trace_id in trace_ids)
    print(f"emptied: n{emptied}, intact: n{intact}, rare flows stored: {stored_count} of 100, health: {cluster.get_health(0)},",
          "buckets marked:", sum(bucket["may_have_lost_spans"] for bucket in cluster.list_buckets(0)))
    print(*[line for line in open(f"{cluster.directory}/n{emptied}.log") if "level=ERROR" in line][:2], sep="", end="")
sys.exit(0 if stored_count == 100 else 1)
