"""Reads the web page in Chromium."""
from __future__ import annotations
import json, os, shutil, subprocess
from typing import Any
from reads_cluster import Cluster, wait_until


def read_page_text(cluster: Cluster, route: str, expected_selector: str) -> str:
    """Returns the text of the view at route once it has expected_selector. Drives Chromium through its DevTools pipe."""
    command = [shutil.which("chromium"), "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
               "--disable-background-networking", "--disable-component-update", f"--user-data-dir={cluster.directory}/chromium",
               "--remote-debugging-pipe", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
    browser = subprocess.Popen(["bash", "-c", "exec \"$@\" 3<&0 4>&1 </dev/null &>/dev/null", "bash", *command],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def call_browser(method: str, parameters: dict[str, Any], **fields: str) -> Any:
        browser.stdin.write(json.dumps({"id": 1, "method": method, "params": parameters, **fields}).encode() + b"\0")
        while "id" not in (message := json.loads(b"".join(iter(lambda: browser.stdout.read(1).strip(b"\0"), b"")))):
            pass
        return message.get("result", {})

    try:
        target = call_browser("Target.createTarget", {"url": f"http://{cluster.get_address(0, 2)}/{route}"})
        session = call_browser("Target.attachToTarget", {**target, "flatten": True})
        expression = f"document.querySelector({expected_selector!r}) && document.querySelector(`main`).innerText"
        return wait_until(lambda: call_browser("Runtime.evaluate", {"expression": expression}, **session).get("result", {}).get("value"),
                          60, expected_selector)
    finally:
        browser.terminate()
        browser.wait()
