#!/usr/bin/env python3
"""One of five nodes is killed LIFETIME seconds (default 0) after each join, and restarted RESTART_DELAY seconds (default 2, as by
the systemd unit) later. --control leaves it down after the first kill. Requires root, unshare, ip and nft."""
from __future__ import annotations
import collections, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import Cluster, enter_namespace, exit_with_harness_error, wait_until
enter_namespace()
lifetime, restart_delay = float(os.environ.get("LIFETIME", 0)), float(os.environ.get("RESTART_DELAY", 2))
VICTIM, BUCKET_SECONDS, stop, statuses = 4, 10, threading.Event(), collections.Counter()
def send_load(index: int) -> None:
    while not stop.wait(0.25):
        statuses[cluster.send_spans(index, [(os.urandom(16).hex(), 1, 0, "checkout", f"operation-{number}", []) for number in range(50)])[0]] += 1
def run_crash_loop() -> None:
    path = f"{cluster.directory}/n{VICTIM}.log"
    cluster.kill_node(VICTIM)
    while "--control" not in sys.argv and not stop.wait(restart_delay):
        offset = os.path.getsize(path)
        cluster.start_node(VICTIM)
        wait_until(lambda: b"joined the cluster" in open(path, "rb").read()[offset:], 20, 0.005)
        time.sleep(lifetime)
        cluster.kill_node(VICTIM)
with Cluster(5, window=5, bucket=BUCKET_SECONDS, lookback=10) as cluster:
    if not wait_until(lambda: cluster.get_health(0) == "ok", 60):
        exit_with_harness_error("health is not ok after 60 s")
    threads = [threading.Thread(target=send_load, args=(index,)) for index in range(VICTIM)] + [threading.Thread(target=run_crash_loop)]
    for thread in threads:
        thread.start()
    time.sleep(10)
    # Forty rare flows, so that some are in the partitions of the victim.
    trace_ids = [os.urandom(16).hex() for _ in range(40)]
    status, arrival, _ = cluster.send_spans(0, [(trace_id, 1, 0, "checkout", "rare-" + trace_id, []) for trace_id in trace_ids])
    bucket_end = (arrival // 1000 // BUCKET_SECONDS + 1) * BUCKET_SECONDS
    is_sealed = status == 200 and wait_until(lambda: cluster.is_sealed(0, arrival), bucket_end + 125 - time.time(), 1)
    stored_count = sum(cluster.read_api(0, "/traces/" + trace_id) is not None for trace_id in trace_ids)
    report, elapsed = cluster.read_api(0, "/status"), time.time() - bucket_end
    stop.set()
    for thread in threads:
        thread.join()
if status != 200 or not report:
    exit_with_harness_error(f"the rare flows got status {status}, and the cluster's status is {report}")
print(f"{elapsed:.0f} s after the bucket's end: sealed: {is_sealed}, rare flows stored: {stored_count} of 40, responses of the healthy nodes: {dict(statuses)}")
print("state of the victim:", report["nodes"][VICTIM]["state"], "partitions:", report["nodes"][VICTIM]["partition_count"], [problem["description"] for problem in report["problems"][:2]])
sys.exit(0 if is_sealed and stored_count == 40 and not statuses[503] else 1)
