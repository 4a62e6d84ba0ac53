"""A router keeps a tenant's layout that force-rejoin has removed from every log. Its later writes are hidden.

Only the home shard records a declaration, and the other shards accept any declared layout. With `--layout=moved`
all shards lose a move, and refuse the router's requests. `--control` keeps the surviving replicas current.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, HarnessError, get_option, run_main, wait_until

NODES = list(range(7))
TENANT_HEADER = {"x-raftvec-tenant": "acme"}


def upsert_item(cluster: Cluster, node: int, point_id: int) -> bool:
    body = {"shard_key": "acme", "points": [{"id": point_id, "vector": [point_id, 1]}]}
    return cluster.send(node, "PUT", "/collections/items/points?timeout=2", body)[0] == 200


def change_layout(cluster: Cluster, node: int) -> None:
    if get_option("layout", "declared") == "moved":
        wait_until(lambda: upsert_item(cluster, node, 0))
        command = ("reshard", "move", "items", "--tenant=acme", "--shards=0,1")
        wait_until(lambda: cluster.run_command(node, *command)[0] == 0)
    else:
        body = {"shard_key": "acme", "shards_number": 2}
        cluster.call(node, "PUT", "/collections/items/shards", body)
    wait_until(lambda: upsert_item(cluster, node, 0))


def override_groups(cluster: Cluster, node: int) -> bool:
    """Override the catalog and the shards, and return whether all of them serve."""
    for collection in ("", "items"):
        request = {"collection": collection, "accept_data_loss": True}
        cluster.send(node, "POST", "/raftvec/cluster/force-rejoin", request)
    time.sleep(3)
    return not cluster.list_outages(node)


def run_scenario() -> list[str]:
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        vectors = {"size": 2, "distance": "Euclid"}
        body = {"vectors": vectors, "sharding_method": "custom", "shard_number": 2}
        cluster.call(0, "PUT", "/collections/items", body)
        first, second = (
            wait_until(lambda: cluster.get_placement(0, "items", index))[0] for index in (0, 1)
        )
        if set(first) & set(second):
            raise HarnessError(f"the shards share nodes: {first}, {second}")
        (router,) = set(NODES) - {*first, *second}
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill_node(first[0])
            cluster.kill_node(second[0])
            time.sleep(3)
        change_layout(cluster, router)
        time.sleep(1)
        for node in first[1:] + second[1:]:
            cluster.kill_node(node)
            cluster.delete_disk(node)
        for node in set(NODES) - cluster.processes.keys():
            cluster.start_node(node)
        time.sleep(5)
        wait_until(lambda: override_groups(cluster, router), 90, "the override")
        cluster.wait_until_ready(NODES)
        written_ids = {
            point_id for point_id in range(1, 9) if upsert_item(cluster, router, point_id)
        }
        read_ids = cluster.read_point_ids(first[0], "items", TENANT_HEADER) or set()
        if written_ids and written_ids <= read_ids:
            return []
        return [f"of the ids 1 to 8, {written_ids} are acknowledged; another node reads {read_ids}"]


run_main(run_scenario)
