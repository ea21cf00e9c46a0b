#!/usr/bin/env python3
"""Limits what one of five nodes sends on each direction of its peer connections to BYTES_PER_SECOND (default 8000) a peer.
--control drops all of its packets. Requires root, unshare, ip and nft."""
from __future__ import annotations
import collections, os, random, subprocess, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
subprocess.check_call("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1".split())
verdict = "drop" if "--control" in sys.argv else f"limit rate over {os.environ.get('BYTES_PER_SECOND', 8000)} bytes/second drop"
VICTIM, BUCKET_SECONDS, stop, statuses = 4, 20, threading.Event(), collections.Counter()
def send_load(index: int) -> None:
    while not stop.wait(0.2):
        flows = {os.urandom(16).hex(): int(random.paretovariate(0.6)) for _ in range(30)}
        spans = [(trace_id, number, number // 2, f"service-{number}", f"operation-{flow}", []) for trace_id, flow in flows.items() for number in range(1, 5)]
        status = cluster.send_spans(index, spans, 5)[0]
        statuses[status] += index != VICTIM
with Cluster(5, window=10, bucket=BUCKET_SECONDS, lookback=20) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok" and not cluster.read_api(0, "/status")["is_catching_up"], 60):
        exit_with_harness_error("health is not ok after 60 s")
    threads = [threading.Thread(target=send_load, args=(index,)) for index in range(5)]
    for thread in threads:
        thread.start()
    time.sleep(15)
    cluster.set_rules("link", [rule for peer in range(VICTIM) for rule in cluster.build_packet_rules(VICTIM, peer, verdict)])
    time.sleep(30)
    trace_ids = [os.urandom(16).hex() for _ in range(40)]
    status, arrival, _ = cluster.send_spans(0, [(trace_id, 1, 0, "checkout", "rare-" + trace_id, []) for trace_id in trace_ids])
    bucket_end = (arrival // 1000 // BUCKET_SECONDS + 1) * BUCKET_SECONDS
    is_sealed = status == 200 and wait_until(lambda: cluster.is_sealed(0, arrival), bucket_end + 125 - time.time(), 1)
    stored_count = sum(cluster.read_api(0, "/traces/" + trace_id, timeout=1) is not None for trace_id in trace_ids)
    report, elapsed = cluster.read_api(0, "/status"), time.time() - bucket_end
    stop.set()
    for thread in threads:
        thread.join()
    suspensions = [line.split("member=")[1].strip() for index in range(5) for line in open(f"{cluster.directory}/n{index}.log") if "moving work off" in line]
if status != 200 or not report:
    exit_with_harness_error(f"the rare flows got status {status}, and the cluster's status is {report}")
victim = report["nodes"][VICTIM]
print(f"{elapsed:.0f} s after the bucket's end: sealed: {is_sealed}, rare flows readable: {stored_count} of 40, responses of the healthy nodes: {dict(+statuses)}")
print(f"n{VICTIM} is {victim['state']} with {victim['partition_count']} partitions and leads {victim['leader_count']} groups; suspended: {suspensions}")
print("problems:", [problem["description"] for problem in report["problems"]])
sys.exit(0 if is_sealed and stored_count == 40 and not statuses[503] else 1)
