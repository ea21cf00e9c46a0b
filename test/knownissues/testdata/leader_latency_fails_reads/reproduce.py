#!/usr/bin/env python3
"""Delays the peer traffic of the metadata leader by 400 ms in each direction, while three clients read from a healthy node.
--control delays a follower instead. Requires root, unshare, ip and nft."""
import asyncio, collections, os, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults_cluster import GROUP_ID_BASE, Cluster, enter_namespace, exit_with_harness_error, wait_until

class DelayProxy:
    """Relays every peer connection from or to one node, and delays each direction by delay seconds."""
    def __init__(self, cluster: Cluster, index: int) -> None:
        self.delay, self.peer_port, self.port = 0.0, cluster.port + 3, cluster.port + 5
        group, host, target = GROUP_ID_BASE + index, f"127.0.0.{10 + index}", f"tcp dport {self.peer_port} dnat to :{self.port}"
        cluster.run_nft("table ip delay {\nchain output {\ntype nat hook output priority -100\n"
            f"meta skgid {group} ip daddr != {host} {target}\nmeta skgid != {{ 0, {group} }} ip daddr {host} {target}\n}}\n}}\n")
        threading.Thread(target=asyncio.run, args=(self.serve_connections(),), daemon=True).start()
    async def serve_connections(self) -> None:
        self.tasks: set[object] = set()
        await (await asyncio.start_server(self.relay_connection, "0.0.0.0", self.port)).serve_forever()
    async def relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.add(asyncio.current_task())
        try:
            peer_reader, peer_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], self.peer_port)
        except OSError:
            return writer.close()
        await asyncio.gather(self.copy_stream(reader, peer_writer), self.copy_stream(peer_reader, writer))
    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        async def read_chunks() -> None:
            data = b"start"
            while data:
                try:
                    data = await reader.read(1 << 20)
                except OSError:
                    data = b""
                queue.put_nowait((time.monotonic() + self.delay, data))
        task = asyncio.create_task(read_chunks())
        while True:
            due_time, data = await queue.get()
            await asyncio.sleep(due_time - time.monotonic())
            if not data or writer.is_closing():
                break
            writer.write(data)
        task.cancel()
        writer.close()

enter_namespace()
VICTIM_INDEX, HEALTHY_INDEX, DURATION_SECONDS = 2 if "--control" in sys.argv else 0, 1, 25
results: collections.Counter[tuple[str, object]] = collections.Counter()

def read_repeatedly(path: str) -> None:
    deadline = time.time() + DURATION_SECONDS
    while time.time() < deadline:
        value = cluster.read_api(HEALTHY_INDEX, path, timeout=20)
        results[path, value.get("health", "answered") if value else "failed"] += 1
        time.sleep(0.3)

cluster = Cluster(3, window=30, bucket=600, lookback=300)
proxy = DelayProxy(cluster, VICTIM_INDEX)
with cluster:
    if not wait_until(lambda: cluster.get_health(HEALTHY_INDEX) == "ok" and cluster.read_api(HEALTHY_INDEX, "/status")["leader"] == "n0", 60):
        exit_with_harness_error("health is not ok with n0 as the leader after 60 s")
    for proxy.delay in (0, 0.1, 0.2, 0.3, 0.4):
        time.sleep(1)
    threads = [threading.Thread(target=read_repeatedly, args=(path,)) for path in ("/status", "/buckets", "/config")]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    ingest_status = cluster.send_spans(HEALTHY_INDEX, [(os.urandom(16).hex(), 1, 0, "checkout", "pay", [])])[0]
    term_count = sum("leading the metadata group" in line for index in range(3) for line in open(f"{cluster.directory}/n{index}.log"))
print(f"reads: {dict(results)}; ingest status: {ingest_status}; periods of metadata leadership: {term_count}")
failure_count = sum(count for (_, result), count in results.items() if result in ("failed", "unavailable"))
sys.exit(1 if failure_count >= 4 else 0)
