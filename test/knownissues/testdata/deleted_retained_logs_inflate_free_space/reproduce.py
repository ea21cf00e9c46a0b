#!/usr/bin/env python3
"""An operator deletes the files in retained/ of a running node, which then counts their space as free twice.

--control keeps the files. Requires root, unshare and mount.
"""
import base64, os, shutil, time
from storage_cluster import Cluster, log, run_main, wait_until

MIB, ALERT_BYTES = 1 << 20, 2 << 30


def check_bug(is_control: bool) -> bool:
    with Cluster(shards=4, partitions=32, memory_budget="512MiB") as cluster:
        cluster.mount_tmpfs(0, "2600m")
        cluster.start_nodes()
        cluster.stop_node(2)
        time.sleep(6)
        for _ in range(240):
            attribute = {"key": "content", "value": {"stringValue": base64.b64encode(os.urandom(192 << 10)).decode()}}
            span = {"traceId": os.urandom(16).hex(), "spanId": "01" * 8, "name": "flow", "attributes": [attribute]}
            cluster.call_api(0, "/v1/traces", "POST", {"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}, port_offset=1)

        def get_retained_bytes() -> int:
            try:
                return sum(map(os.path.getsize, cluster.list_files(0, "retained/*")))
            except FileNotFoundError:
                return get_retained_bytes()

        assert wait_until(lambda: get_retained_bytes() > 40 * MIB, 80), "no retained logs after 80 s"
        log("retained MiB:", get_retained_bytes() // MIB)
        for path in [] if is_control else cluster.list_files(0, "retained/*"):
            os.unlink(path)
        cluster.start_node(2)
        assert cluster.wait_for_ok(60) and wait_until(lambda: get_retained_bytes() == 0, 20), "the cluster has not recovered"
        # Shrinking the file system leaves 10 MiB less than the alert's threshold, without using memory.
        used_bytes = shutil.disk_usage(cluster.get_disk(0)).used
        assert os.system(f"mount -o remount,size={used_bytes + ALERT_BYTES - 10 * MIB} {cluster.get_disk(0)}") == 0
        time.sleep(6)
        reported_bytes, free_bytes = cluster.read_metric(0, "disk_available_bytes"), shutil.disk_usage(cluster.get_disk(0)).free
        threshold = ALERT_BYTES + cluster.read_metric(0, "disk_used_bytes") / 5
        log(f"free: {free_bytes // MIB} MiB, disk_available_bytes: {reported_bytes // MIB} MiB, alert threshold: {threshold // MIB} MiB")
        return free_bytes < threshold <= reported_bytes


run_main(check_bug)
