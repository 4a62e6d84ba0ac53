"""A query batch that needs over half of its timeout fails if one of three replicas stops late in it.

Cause: only that replica has the batch's view, so the whole batch starts again on another.
`--control` pauses a replica that does not serve the batch.
"""

import math
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from harness.cluster import Cluster
from harness.routing_support import start_proxy
from harness.script import IS_CONTROL, run_script

PATH, PROXY, TARGET_DURATION_S = "/collections/items/points", 3, 8
CONDITION = {"must": [{"key": "text", "match": {"text": "absent"}}]}
SEARCH = {"query": [1, 0], "limit": 1, "filter": CONDITION}


def send_batch(cluster, search_count, timeout_s):
    """Returns the status and the duration in seconds."""
    start_time, body = time.monotonic(), {"searches": [SEARCH] * search_count}
    status, _ = cluster.send(PROXY, "POST", f"{PATH}/query/batch?timeout={timeout_s}", body)
    return status, time.monotonic() - start_time


def get_cpu_seconds(cluster, node):
    return sum(psutil.Process(cluster.processes[node].pid).cpu_times()[:2])


def find_violations():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.create_collection("items", shard_number=1)
        start_proxy(cluster, PROXY)
        payload = {"text": "some words " * 10}
        for start in range(0, 20_000, 2000):
            ids = range(start, start + 2000)
            points = [{"id": n, "vector": [n, 1], "payload": payload} for n in ids]
            cluster.call(0, "PUT", PATH, {"points": points})
        search_count = min(1000, int(200 * TARGET_DURATION_S / send_batch(cluster, 200, 60)[1]))
        _, duration_s = send_batch(cluster, search_count, 60)
        timeout_s = math.ceil(duration_s * 1.4)
        start_cpu_s = [get_cpu_seconds(cluster, node) for node in range(3)]
        batch = executor.submit(send_batch, cluster, search_count, timeout_s)
        time.sleep(duration_s * 0.65)
        cluster.call(0, "PUT", PATH, {"points": points[:1]})
        select_node = min if IS_CONTROL else max
        node = select_node(range(3), key=lambda n: get_cpu_seconds(cluster, n) - start_cpu_s[n])
        cluster.signal_node(node, signal.SIGSTOP)
        status, _ = batch.result()
        cluster.signal_node(node, signal.SIGCONT)
    return [f"a batch of {duration_s:.1f} s got {status} with {timeout_s=}"] * (status != 200)


run_script(find_violations)
