"""A node that returns to 0.2.0 after a `force-rejoin` acknowledges writes that the upgrade then deletes.

Promise: docs/guarantees.md: writes after `force-rejoin` survive.
Trigger: at cluster version 2, the override loses a move on the tenant's home shard. A node of 0.2.0 then leads it.
Cause: that release serves the tenant's old copy, which the recovery at version 3 replaces (journal 1052).
--control keeps the node on this release.
"""

import os

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check, wait_until

OLD_BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
POINTS, LAYOUTS = "/collections/c/points", "/raftvec/collections/c/layouts"


def build_upsert(item_id: int) -> dict:
    return {"shard_key": "acme", "points": [{"id": item_id, "vector": [1, 0]}]}


def restart_node(cluster: Cluster, node: int, binary: str) -> None:
    cluster.stop_node(node)
    cluster.start_node(node, binary)


def has_serving_catalog(cluster: Cluster) -> bool:
    if cluster.send(0, "GET", "/raftvec/cluster")[0] != 200:
        return False
    replicas = [node.get("catalog_replica") or {} for node in cluster.get_status()["nodes"]]
    return all(replica.get("phase") == "serving" for replica in replicas)


def find_problems() -> list[str]:
    with Cluster(binary=OLD_BINARY) as cluster:
        cluster.wait_for_version(2)
        wait_until(lambda: has_serving_catalog(cluster))
        cluster.run_checked("cluster", "pause")
        spec = {"shard_number": 2, "replication_factor": 1, "sharding_method": "custom"}
        cluster.call("PUT", "/collections/c", spec | {"vectors": {"size": 2, "distance": "Dot"}})
        cluster.call("PUT", POINTS, build_upsert(1))
        [home_shard] = cluster.call("GET", LAYOUTS)["tenants"][0]["shard_indexes"]
        cluster.run_checked("reshard", "move", "c", "--tenant=acme", f"--shards={1 - home_shard}")
        nodes_by_shard = {
            replica.get("shard_index", 0): int(node["node"]["name"][1:])
            for node in cluster.get_status()["nodes"]
            for replica in node["replicas"]
        }
        home, target = nodes_by_shard[home_shard], nodes_by_shard[1 - home_shard]
        [old_node] = set(cluster.nodes) - {home, target}
        restart_node(cluster, target, BINARY)
        cluster.wait_ready()
        cluster.kill_node(home)
        cluster.wipe_node(home)
        cluster.start_node(home, BINARY)
        wait_until(lambda: has_serving_catalog(cluster))
        cluster.stop_node(old_node)

        def override_shard() -> bool:
            body = {"collection": "c", "accept_data_loss": True}
            cluster.send(home, "POST", "/raftvec/cluster/force-rejoin", body)
            return cluster.send(home, "GET", "/readyz?full=true")[0] == 200

        wait_until(override_shard)
        cluster.start_node(old_node, OLD_BINARY)
        restart_node(cluster, home, BINARY if IS_CONTROL else OLD_BINARY)
        cluster.wait_ready()
        is_acknowledged = cluster.send(home, "PUT", POINTS, build_upsert(2))[0] == 200
        for node in (home, old_node):
            restart_node(cluster, node, BINARY)
            cluster.wait_ready([node])
        cluster.wait_for_version(3)
        wait_until(lambda: cluster.send(home, "GET", LAYOUTS)[0] == 200)
        is_lost = is_acknowledged and 2 not in cluster.read_items("c", "acme", node=home)
        return ["an acknowledged upsert after the override is lost"] if is_lost else []


run_check(find_problems)
