"""A follower with a slow disk delays the queries that its healthy peers receive by a second.

Its disk takes 1.5 MB/s, and the shard gets 3 MB/s. Each query must take over 10 ms.
With --control, the follower is killed instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.recovery_support import (
    RowEncoder,
    SlowDiskCluster,
    Writer,
    find_leader,
    get_metrics,
    load_rows_in_parallel,
    log,
    np,
)
from harness.script import IS_CONTROL, run_script

ROW_COUNT, DIMENSION, ROWS_PER_S, DISK_BYTES_PER_S = 60_000, 768, 1000, 1.5e6
QUERIES_PER_S, MAX_LATENCY_S, MAX_LATE_FRACTION = 5, 0.9, 0.02


def measure_latencies(cluster, nodes, duration_s):
    def send_query(node):
        body = {"query": np.random.normal(size=DIMENSION).round(2).tolist(), "limit": 100}
        start_time = time.monotonic()
        status, _ = cluster.send(node, "POST", "/collections/items/points/query", body)
        return time.monotonic() - start_time if status == 200 else float("inf")

    with ThreadPoolExecutor(32) as pool:
        futures = []
        for index in range(duration_s * QUERIES_PER_S):
            futures.append(pool.submit(send_query, nodes[index % len(nodes)]))
            time.sleep(1 / QUERIES_PER_S)
    latencies_s = np.sort([future.result() for future in futures])
    p50_ms, p99_ms = (latencies_s[int(len(latencies_s) * rank)] * 1000 for rank in (0.5, 0.99))
    late_fraction = float(np.mean(latencies_s > MAX_LATENCY_S))
    log(f"{p50_ms=:.0f}, {p99_ms=:.0f}, {late_fraction=:.3f}")
    return late_fraction


def find_violations():
    encoder = RowEncoder(DIMENSION)
    with SlowDiskCluster() as cluster:
        cluster.create_collection("items", vectors={"size": DIMENSION, "distance": "Cosine"})
        load_rows_in_parallel(cluster, "items", encoder, ROW_COUNT)
        leader = find_leader(cluster)
        follower = (leader + 1) % 3
        peers = [node for node in cluster.nodes if node != follower]
        with Writer(leader, "items", encoder, ROW_COUNT, ROWS_PER_S, batch_row_count=20):
            measure_latencies(cluster, peers, 10)
            if IS_CONTROL:
                cluster.kill_node(follower)
            else:
                cluster.limit_disk(follower, DISK_BYTES_PER_S)
            time.sleep(10)
            late_fraction = measure_latencies(cluster, peers, 30)
            metrics = get_metrics(cluster, follower)
            lag_count = get_metrics(cluster, leader)["applied_index"] - metrics["applied_index"]
            log(
                f"follower: {lag_count=}, serving={metrics['serving']}, disk_stalled={metrics['disk_stalled']}"
            )
        if late_fraction > MAX_LATE_FRACTION:
            return [
                f"{late_fraction:.0%} of the queries to the healthy nodes took over {MAX_LATENCY_S} s"
            ]
        return []


run_script(find_violations)
