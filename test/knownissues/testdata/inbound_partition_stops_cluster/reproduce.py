#!/usr/bin/env python3
"""Blocks the connections that other nodes open to the peer port of one of five nodes (VICTIM, default 4), as a firewall would.
Its own connections still work. --reject resets instead of dropping. --control also blocks its own connections.
Requires root, unshare, ip and nft."""
from __future__ import annotations
import collections, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
victim, verdict = int(os.environ.get("VICTIM", 4)), "reject with tcp reset" if "--reject" in sys.argv else "drop"
healthy = [index for index in range(5) if index != victim]
BUCKET_SECONDS, stop, statuses = 10, threading.Event(), collections.Counter()
def send_load(index: int) -> None:
    while not stop.wait(0.25):
        statuses[cluster.send_spans(index, [(os.urandom(16).hex(), 1, 0, "checkout", f"operation-{number}", []) for number in range(50)])[0]] += 1
with Cluster(5, window=5, bucket=BUCKET_SECONDS, lookback=10) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok" and not cluster.read_api(0, "/status")["is_catching_up"], 60):
        exit_with_harness_error("health is not ok after 60 s")
    threads = [threading.Thread(target=send_load, args=(index,)) for index in healthy]
    for thread in threads:
        thread.start()
    if "--control" in sys.argv:
        cluster.set_rules("firewall", cluster.build_partition_rules([victim], healthy, verdict))
    else:
        cluster.set_rules("firewall", [rule for caller in healthy for rule in cluster.build_call_rules(caller, victim, verdict)])
    time.sleep(10)
    trace_ids = [os.urandom(16).hex() for _ in range(40)]
    status, arrival, _ = cluster.send_spans(healthy[0], [(trace_id, 1, 0, "checkout", "rare-" + trace_id, []) for trace_id in trace_ids])
    bucket_end = (arrival // 1000 // BUCKET_SECONDS + 1) * BUCKET_SECONDS
    is_sealed = status == 200 and wait_until(lambda: cluster.is_sealed(healthy[0], arrival), bucket_end + 125 - time.time(), 1)
    stored_count = sum(cluster.read_api(healthy[0], "/traces/" + trace_id, timeout=1) is not None for trace_id in trace_ids)
    report, elapsed = cluster.read_api(healthy[0], "/status"), time.time() - bucket_end
    stop.set()
    for thread in threads:
        thread.join()
    suspensions = [line.split("member=")[1].strip() for index in range(5) for line in open(f"{cluster.directory}/n{index}.log") if "moving work off" in line]
if status != 200 or not report:
    exit_with_harness_error(f"the rare flows got status {status}, and the cluster's status is {report}")
print(f"{elapsed:.0f} s after the bucket's end: sealed: {is_sealed}, rare flows stored: {stored_count} of 40, responses of the healthy nodes: {dict(statuses)}")
print(f"n{victim} is {report['nodes'][victim]['state']} with {report['nodes'][victim]['partition_count']} partitions; suspended: {suspensions}")
print("problems:", [problem["description"] for problem in report["problems"]])
sys.exit(0 if is_sealed and stored_count == 40 and not statuses[503] else 1)
