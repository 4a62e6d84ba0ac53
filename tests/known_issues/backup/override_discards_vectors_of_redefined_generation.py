"""The recovery after `force-rejoin` discards vectors if its target has their generation with another dimension.

Promise: docs/guarantees.md: `force-rejoin` keeps what a reachable replica holds.
Trigger: every shard loses the addition of `v2` to an override, and `v2` is added again with another dimension. A tenant moves.
The source is rolled back to before the move, and the target to a disk from before its first override.
`--control` adds `v2` with the same dimension.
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

SHARD_COUNT, ITEM_COUNT = 3, 20


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"v1": {"size": 2, "distance": "Dot"}}, SHARD_COUNT)
        tenant, router = next(list_tenant_names(0, SHARD_COUNT)), nodes[0]
        target_copy, old_target_copy = cluster.root / f"copy{nodes[2]}", cluster.root / "old_target"
        cluster.call("PUT", f"{ROUTES}/generations/v2", {"size": 3, "distance": "Dot"})
        copy_disk(cluster, nodes[2])
        target_copy.rename(old_target_copy)
        for node in nodes.values():
            restore_disk(cluster, node)
            assert override_shards(cluster, node), f"node {node} does not recover"
            cluster.wait_ready()

        dimension = 3 if IS_CONTROL else 4
        cluster.call("PUT", f"{ROUTES}/generations/v2", {"size": dimension, "distance": "Dot"})
        vector = {"v1": [1, 2], "v2": [1] * dimension}
        points = [{"id": index, "vector": vector} for index in range(ITEM_COUNT)]
        cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points})
        move_tenant(cluster, tenant, [1])
        copy_disk(cluster, nodes[1])
        move_tenant(cluster, tenant, [2])
        old_target_copy.rename(target_copy)
        for shard_index in (1, 2):
            restore_disk(cluster, nodes[shard_index])
        assert override_shards(cluster, router), "the recovery does not finish"

        items = cluster.read_items("c", tenant, node=router)
        vector_count = sum("v2" in item["vector"] for item in items.values())
        if vector_count == ITEM_COUNT:
            return []
        return [f"{vector_count} of {len(items)} items have a vector of generation 'v2'"]


run_check(find_problems)
