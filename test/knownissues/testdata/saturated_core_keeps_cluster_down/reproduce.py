#!/usr/bin/env python3
"""Overloads 64 nodes that share one core for 40 s. Decisions must be current within 2 minutes afterwards.
--control sends a light load."""
import json, os, signal, subprocess, sys, tempfile, time, urllib.request

NODE_COUNT, BINARY, BASE_PORT = 64, os.environ["FLOWDEDUP"], int(os.environ.get("BASE_PORT", 24000))
SETTINGS = ["--window=5s", "--lookback=20s"]


def wait_until_current(timeout):
    deadline, status = time.time() + timeout, {}
    while time.time() < deadline:
        time.sleep(3)
        try:
            status = json.load(urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 22}/api/v1/status", timeout=10))
        except OSError:
            continue
        if status["health"] in ("ok", "degraded") and len(status["nodes"]) == NODE_COUNT and status["decision_lag_seconds"] < 20:
            return True
    print(f"after {timeout} s: health {status.get('health')}, lag {status.get('decision_lag_seconds')}")
    return False


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
    cluster = subprocess.Popen(
        ["taskset", "-c", str(max(os.sched_getaffinity(0))), BINARY, "up", f"--nodes={NODE_COUNT}", f"--data-dir={directory}",
         f"--base-port={BASE_PORT}", "--bucket=20s", *SETTINGS], stdout=subprocess.DEVNULL)
    try:
        if not wait_until_current(120):
            sys.exit(2)
        endpoints = ",".join(f"127.0.0.1:{BASE_PORT + 4 * index}" for index in range(NODE_COUNT))
        subprocess.run([BINARY, "gen", f"--rate={100 if '--control' in sys.argv else 150_000}", "--duration=40s", "--retry-timeout=5s",
                        f"--endpoint={endpoints}", *SETTINGS], capture_output=True)
        sys.exit(0 if wait_until_current(120) else 1)
    finally:
        cluster.send_signal(signal.SIGTERM)
        cluster.wait()
