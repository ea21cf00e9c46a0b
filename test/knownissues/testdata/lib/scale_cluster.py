"""Runs up to 128 nodes in a private network namespace, node i on 127.0.0.(10+i). Requires root, unshare, ip and nft."""
from __future__ import annotations
import os, subprocess, sys, time, traceback
from typing import Any, Callable, Iterable, Sequence
import faults_cluster
from faults_cluster import GROUP_ID_BASE, enter_namespace, exit_with_harness_error, get_time, parse_time, wait_until

faults_cluster.MAX_NODE_COUNT = 128

class Cluster(faults_cluster.Cluster):
    def __init__(self, node_count: int, get_machine: Callable[[int], str] = lambda index: f"m{index}", get_zone: Callable[[int], str] | None = None, options: Sequence[str] = (), **settings: Any) -> None:
        super().__init__(node_count, options=[f"--expected-nodes={node_count}", *options], **settings)
        self.get_machine, self.get_zone = get_machine, get_zone
    def start_node(self, index: int, options: Sequence[str] = ()) -> None:
        zone = [f"--zone={self.get_zone(index)}"] if self.get_zone else []
        super().start_node(index, [f"--machine={self.get_machine(index)}", *zone, *options])
    def run_cli(self, index: int, *arguments: Any, timeout: float = 120) -> Any:
        environment = {**os.environ, "FLOWDEDUP_API": f"127.0.0.{10 + index}:{self.port + 2}"}
        return subprocess.run([os.environ["FLOWDEDUP"], *arguments], env=environment, text=True, capture_output=True, timeout=timeout)
    def wait_until_settled(self, index: int = 0) -> None:
        if self.run_cli(index, "status", "--wait").returncode != 0:
            exit_with_harness_error("status --wait failed")
    def build_partition_rules(self, side: Iterable[int], other_side: Iterable[int], verdict: str = "drop") -> list[str]:
        rules = []
        for callers, callees in ((side, other_side), (other_side, side)):
            marks, hosts = ",".join(str(index + 1) for index in callers), ",".join(f"127.0.0.{10 + index}" for index in callees)
            rules += [f"ct mark {{ {marks} }} ip {field} {{ {hosts} }} tcp {port_field} {self.port + 3} {verdict}"
                      for field, port_field in (("daddr", "dport"), ("saddr", "sport"))]
        return rules

def run_reproduction(main: Callable[[bool], Any]) -> None:
    """Exits 1 if main returns True, 0 if it returns False, and 2 on an exception."""
    enter_namespace()
    try:
        has_bug = main("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "no bug")
    sys.exit(int(has_bug))
