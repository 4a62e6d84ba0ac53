"""After force-rejoin, item versions repeat, so a running backfill attaches the vector of a lost text to a new one.

`--control` keeps the surviving replica current, so the override shortens no log.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, run_main

NODES = list(range(6))
POINTS, ROUTE = "/collections/items/points", "/raftvec/collections/items"


def write_text(cluster: Cluster, node: int, text: str) -> int:
    """Upsert item 1, and return its version."""
    cluster.call(
        node,
        "PUT",
        POINTS,
        {"points": [{"id": 1, "vector": {"v1": [1, 1]}, "payload": {"text": text}}]},
    )
    return cluster.call(node, "GET", f"{POINTS}/1")["version"]


def run_scenario() -> list[str]:
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        spec = {"size": 2, "distance": "Euclid"}
        cluster.call(0, "PUT", "/collections/items", {"vectors": {"v1": spec}})
        cluster.call(0, "PUT", f"{ROUTE}/generations/v2", spec)
        (survivor, *lost_nodes), _ = cluster.wait_for_placement(0, "items", 3)
        router = min(set(NODES) - {survivor, *lost_nodes})
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        for _ in range(20):
            write_text(cluster, router, "lost")
        (listed,) = cluster.call(router, "POST", f"{ROUTE}/generations/v2/missing", {})["points"]
        time.sleep(1)
        for node in lost_nodes:
            cluster.kill_node(node)
            cluster.delete_disk(node)
        for node in set(NODES) - cluster.processes.keys():
            cluster.start_node(node)
        time.sleep(5)
        cluster.call(
            router,
            "POST",
            "/raftvec/cluster/force-rejoin",
            {"collection": "items", "accept_data_loss": True},
        )
        cluster.wait_until_ready(NODES)
        while write_text(cluster, router, "new") < listed["version"]:
            pass
        cluster.call(
            router,
            "POST",
            f"{ROUTE}/backfill",
            {"points": [{"id": 1, "version": listed["version"], "vector": {"v2": [9, 9]}}]},
        )
        item = cluster.call(router, "GET", f"{POINTS}/1")
        return [f"the vector for {listed} is attached to {item}"] if "v2" in item["vector"] else []


run_main(run_scenario)
