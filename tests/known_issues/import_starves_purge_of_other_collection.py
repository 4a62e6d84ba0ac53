"""While one collection is loaded, the purge of a deleted tenant of another does not finish.

Promise: docs/guides/purge.md: a tenant's purge starts at once, and takes a few seconds on a small shard.
Trigger: continuous upserts keep another shard's index backlog large, on nodes with one index thread.
Cause: the index workers visit only the most urgent replicas that have work, and only they purge indexes.
`--control` omits the load.
"""

import os
import threading
import time

import grpc
import numpy as np

from harness.cluster import Cluster
from harness.grpc_api import load_grpc_api, open_grpc_channel
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

DIMENSION, BATCH_SIZE, MAX_ITEM_COUNT = 768, 500, 200_000
MIN_BACKLOG_COUNT = 25_000
PURGE_TIMEOUT_S = 30
DELETED_TENANTS = ["first", "second", "third", "fourth"]
CORES = sorted(os.sched_getaffinity(0))


class SingleCoreCluster(Cluster):
    def start_node(self, node):
        super().start_node(node, launcher=["taskset", "-c", str(CORES[node % len(CORES)])])


def upsert_until_stopped(api, is_stopped, seed):
    stub, generator = api.DataStub(open_grpc_channel(0)), np.random.default_rng(seed)
    while not is_stopped.is_set():
        vectors = generator.standard_normal((BATCH_SIZE, DIMENSION), dtype=np.float32)
        ids = generator.choice(MAX_ITEM_COUNT, BATCH_SIZE, replace=False)
        items = [
            api.Item(id=api.ItemId(number=id), vectors=[api.Vector(values=vector.tobytes())])
            for id, vector in zip(ids.tolist(), vectors)
        ]
        try:
            stub.Write(
                api.WriteRequest(
                    target=api.Target(collection="large"), upsert=api.Upsert(items=items)
                )
            )
        except grpc.RpcError:
            time.sleep(0.1)


def list_backlog_counts(cluster):
    replicas = [replica for node in cluster.get_status(0)["nodes"] for replica in node["replicas"]]
    return [replica["unlinked_count"] for replica in replicas if replica["collection"] == "large"]


def list_pending_purges(cluster):
    pending = cluster.get_status(0)["purge"]["pending"]
    return [purge for purge in pending if purge["collection"] == "small"]


def find_violations() -> list[str]:
    api, is_stopped = load_grpc_api(), threading.Event()
    with SingleCoreCluster(options=["--graph-threshold=1000"]) as cluster:
        cluster.create_collection("large", vectors={"size": DIMENSION, "distance": "Cosine"})
        cluster.create_collection("small", sharding_method="custom")
        for tenant in "kept", *DELETED_TENANTS:
            points = [{"id": i, "vector": [i, 1]} for i in range(100)]
            cluster.call(
                0, "PUT", "/collections/small/points", {"shard_key": tenant, "points": points}
            )
        for seed in range(0 if IS_CONTROL else 4):
            threading.Thread(
                target=upsert_until_stopped, args=(api, is_stopped, seed), daemon=True
            ).start()
        try:
            has_backlog = lambda: (
                IS_CONTROL or min(list_backlog_counts(cluster)) > MIN_BACKLOG_COUNT
            )
            wait_until(has_backlog, description="index backlog")
            is_complete = lambda: time.sleep(1) or not list_pending_purges(cluster)
            for tenant in DELETED_TENANTS:
                cluster.call(0, "DELETE", f"/raftvec/collections/small/tenants/{tenant}")
                start_time = time.monotonic()
                if not poll_until(is_complete, PURGE_TIMEOUT_S):
                    pending = list_pending_purges(cluster)
                    return [
                        f"after {PURGE_TIMEOUT_S} s, {pending=}; {list_backlog_counts(cluster)=}"
                    ]
                print(f"{tenant=} was purged after {time.monotonic() - start_time:.0f} s")
            return []
        finally:
            is_stopped.set()


run_script(find_violations)
