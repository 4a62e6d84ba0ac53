"""A node with an RLIMIT_DATA of 512 MiB restarts with 200 small shards, and aborts or refuses writes.

Its replicas start about 100 threads, whose stacks that limit counts. `--control` sets the limit with --memory-limit-mib.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script

MEMORY_LIMIT_MIB, SHARD_COUNT, DIMENSION = 512, 200, 768
SOFT_LIMIT_LAUNCHER = ["env", f"RAFTVEC_MEMORY_LIMIT_MIB={MEMORY_LIMIT_MIB}"]
RLIMIT_LAUNCHER = ["prlimit", f"--data={MEMORY_LIMIT_MIB << 20}"]


def upsert_items(cluster, ids):
    points = [{"id": i, "vector": [i] * DIMENSION, "payload": {"text": "x" * 3000}} for i in ids]
    return cluster.send(0, "PUT", "/collections/c/points", {"points": points})


def find_violations():
    with Cluster(options=["--recovery-budget-ms=100"]) as cluster:
        vectors = {"size": DIMENSION, "distance": "Dot"}
        cluster.create_collection("c", vectors=vectors, shard_number=SHARD_COUNT)
        for start in range(0, 4000, 500):
            assert upsert_items(cluster, range(start, start + 500))[0] == 200
        time.sleep(10)
        for _ in range(3):
            cluster.cut_power([2])
            cluster.start_node(2, SOFT_LIMIT_LAUNCHER if IS_CONTROL else RLIMIT_LAUNCHER)
            poll_until(lambda: cluster.processes[2].poll() is not None or cluster.is_ready([2]), 60)
            time.sleep(2)
            if (exit_status := cluster.processes[2].poll()) is not None:
                return [f"n2 exited with {exit_status}"]
            if (response := upsert_items(cluster, range(500)))[0] != 200:
                return [f"an upsert gets {response}"]
        return []


run_script(find_violations)
