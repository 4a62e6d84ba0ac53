"""The recovery after `force-rejoin` discards the only vectors of a generation that the target shard has lost.

Promise: docs/guarantees.md: "`force-rejoin` keeps what a reachable replica holds".
Trigger: a collection has migrated from v1 to v2. A tenant moves. The source's disk is restored from a copy that has
all its items, and the target gets an empty disk.
`--control` restores the target from a copy of the same time.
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


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"v1": {"size": 2, "distance": "Dot"}})
        tenant, entry = next(list_tenant_names(0)), nodes[4]
        cluster.call("PUT", f"{ROUTES}/generations/v2", {"size": 3, "distance": "Dot"})
        cluster.call("POST", f"{ROUTES}/generations/v2/activate", {})
        cluster.call("POST", f"{ROUTES}/generations/v1/deactivate", {})
        cluster.call("DELETE", f"{ROUTES}/generations/v1")
        points = [{"id": i, "vector": {"v2": [i, 1, 2]}, "payload": {"i": i}} for i in range(200)]
        cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points})
        move_tenant(cluster, tenant, [1])
        for shard_index in (1, 2) if IS_CONTROL else (1,):
            copy_disk(cluster, nodes[shard_index])
        move_tenant(cluster, tenant, [2])
        restore_disk(cluster, nodes[1])
        restore_disk(cluster, nodes[2])
        if not override_shards(cluster, entry):
            return ["the recovery does not finish"]
        if not IS_CONTROL:
            print(
                "add v2 again:",
                cluster.send(
                    entry, "PUT", f"{ROUTES}/generations/v2", {"size": 3, "distance": "Dot"}
                ),
            )
        items = cluster.read_items("c", tenant, node=entry)
        vector_count = sum(bool(item.get("vector")) for item in items.values())
        print(
            items.get(0),
            cluster.send(
                entry,
                "POST",
                f"{POINTS}/query",
                {"shard_key": tenant, "query": [1, 1, 1], "using": "v2", "limit": 1},
            ),
        )
        cluster.stop_node(nodes[2])
        cluster.start_node(nodes[2])
        cluster.wait_ready()
        assert cluster.read_items("c", tenant, node=entry) == items
        return (
            []
            if vector_count == 200
            else [f"{len(items)} items remain, of which {vector_count} have a vector; expected 200"]
        )


run_check(find_problems)
