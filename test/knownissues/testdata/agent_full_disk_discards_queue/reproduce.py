#!/usr/bin/env python3
"""The file systems of the shipped agents' queues fill during an outage. --control gives them enough space."""
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from connectors_agent import Agent
from connectors_cluster import IS_CONTROL, Cluster, build_request, build_span, new_trace_id

# The loss depends on the layout of the queue's file, so each agent gets other request sizes.
SPAN_COUNT_RANGES = [(512, 512), (256, 256), (128, 128), (64, 64), (32, 32), (100, 200), (20, 60), (2, 20), (512, 512), (2, 512)]
RESTARTED_INDEXES = (8, 9)
OFFERED_SPAN_COUNT = 16_000


def restart_agent(agent: Agent) -> None:
    agent.process.terminate()
    agent.process.wait()
    agent.start_process()


def fill_queue(index: int, agent: Agent) -> set[str]:
    """Returns the trace IDs of the acknowledged requests. Each request is one trace of a distinct flow."""
    generator, acknowledged_ids, offered_count = random.Random(index), set(), 0
    while offered_count < OFFERED_SPAN_COUNT:
        trace_id = new_trace_id()
        spans = [build_span(trace_id, f"operation {offered_count}")] + [
            build_span(trace_id, "query", span_id, 1, {"db.query.text": "SELECT name FROM accounts " * 12})
            for span_id in range(2, generator.randint(*SPAN_COUNT_RANGES[index]) + 1)]
        offered_count += len(spans)
        if agent.send_request(build_request(agent.name, spans)) == 200:
            acknowledged_ids.add(trace_id)
    if index in RESTARTED_INDEXES:
        restart_agent(agent)
    return acknowledged_ids


def check_bug() -> bool:
    with Cluster(has_credentials=True) as cluster, ThreadPoolExecutor(len(SPAN_COUNT_RANGES)) as pool:
        indexes = range(len(SPAN_COUNT_RANGES))
        queue_directories = [f"{cluster.directory}/agent{index}-queue" for index in indexes]
        for directory in queue_directories:
            # finds/run gives the script its own mount namespace.
            subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", f"size={64 if IS_CONTROL else 4}m", "queue", directory], check=True)
        agents = [Agent(cluster, index) for index in indexes]
        cluster.stop_node(0, signal.SIGTERM)
        acknowledged_ids = list(pool.map(fill_queue, indexes, agents))
        cluster.start_node(0)
        time.sleep(25)
        # Neither free space nor a restart recovers the requests.
        for agent, directory in zip(agents, queue_directories):
            subprocess.run(["mount", "-o", "remount,size=64m", directory], check=True)
            agent.send_request(build_request(agent.name, [build_span(new_trace_id(), "after the outage")]))
            restart_agent(agent)
        time.sleep(5)
        records = cluster.read_sealed_records()
        subprocess.run(["umount", "--lazy", *queue_directories], check=True)
    if len({record["root_service"] for record in records if record["root_name"] == "after the outage"}) != len(agents):
        raise RuntimeError("an agent has not drained its queue")
    stored_ids = {record["trace_id"] for record in records}
    for index, ids in enumerate(acknowledged_ids):
        print(f"agent {index} (restarted during the outage: {index in RESTARTED_INDEXES}): "
              f"{len(ids - stored_ids)} of {len(ids)} acknowledged requests were never stored")
    return any(ids - stored_ids for ids in acknowledged_ids)


sys.exit(int(check_bug()))
