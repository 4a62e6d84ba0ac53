"""The recovery after `force-rejoin` discards vectors if its target has 8 generations.

Promise: docs/guarantees.md: `force-rejoin` keeps what a reachable replica holds.
Trigger: a collection with 8 generations drops `v1` and adds `new`, and a tenant moves. The target is rolled back to when
another tenant had only `v1` vectors, and the source to before the move.
In `--control`, the collection has 7 generations.
"""

from operator_cluster import IS_CONTROL, Cluster, run_check
from single_replica_setup import (
    POINTS,
    ROUTES,
    copy_disk,
    create_collection,
    list_tenant_names,
    move_tenant,
    override_shards,
    restore_disk,
)

SPEC = {"size": 2, "distance": "Dot"}
ITEM_COUNT = 20


def upsert_items(cluster, tenant, generation_names):
    vector = dict.fromkeys(generation_names, [1, 2])
    points = [{"id": index, "vector": vector} for index in range(ITEM_COUNT)]
    cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points})


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"v1": SPEC})
        moved_tenant, other_tenant = next(list_tenant_names(1)), next(list_tenant_names(2))
        for number in range(2, 8 if IS_CONTROL else 9):
            cluster.call("PUT", f"{ROUTES}/generations/v{number}", SPEC)
        upsert_items(cluster, other_tenant, ["v1"])
        copy_disk(cluster, nodes[2])

        upsert_items(cluster, other_tenant, ["v1", "v2"])
        cluster.call("POST", f"{ROUTES}/generations/v2/activate", {})
        cluster.call("POST", f"{ROUTES}/generations/v1/deactivate", {})
        cluster.call("DELETE", f"{ROUTES}/generations/v1")
        cluster.call("PUT", f"{ROUTES}/generations/new", SPEC)
        upsert_items(cluster, moved_tenant, ["v2", "new"])
        move_tenant(cluster, moved_tenant, [3])
        copy_disk(cluster, nodes[3])
        move_tenant(cluster, moved_tenant, [2])
        for shard_index in (2, 3):
            restore_disk(cluster, nodes[shard_index])
        assert override_shards(cluster, nodes[4]), "the recovery does not finish"

        items = cluster.read_items("c", moved_tenant, node=nodes[4])
        vector_count = sum("new" in item["vector"] for item in items.values())
        if vector_count == ITEM_COUNT:
            return []
        return [f"{vector_count} of {len(items)} items have a vector of generation 'new'"]


run_check(find_problems)
