"""After a rollback to between an explicit tenant's deletion and its next creation, the tenant gets 404.

Promise: docs/guarantees.md: `force-rejoin` keeps what a reachable replica holds.
Trigger: a tenant with two shards is deleted, created again and written. One shard is rolled back to after the deletion.
`--control` rolls it back to after the creation.
"""

import json

from operator_cluster import IS_CONTROL, Cluster, run_check
from single_replica_setup import (
    POINTS,
    ROUTES,
    copy_disk,
    create_collection,
    override_shards,
    restore_disk,
)

TENANT = "acme"


def create_tenant(cluster):
    cluster.call("PUT", "/collections/c/shards", {"shard_key": TENANT, "shards_number": 2})


def find_problems():
    with Cluster(5, rack_count=5) as cluster:
        nodes = create_collection(cluster, {"size": 2, "distance": "Dot"})
        cluster.call("PUT", f"{ROUTES}/tenant-policy", {"explicit": True})
        create_tenant(cluster)
        (layout,) = cluster.call("GET", f"{ROUTES}/layouts")["tenants"]
        overridden_node, intact_node = (nodes[index] for index in layout["shard_indexes"])
        cluster.call("DELETE", f"{ROUTES}/tenants/{TENANT}")
        if not IS_CONTROL:
            copy_disk(cluster, overridden_node)
        create_tenant(cluster)
        if IS_CONTROL:
            copy_disk(cluster, overridden_node)
        points = [{"id": index, "vector": [index, 1]} for index in range(100)]
        cluster.call("PUT", POINTS, {"shard_key": TENANT, "points": points})
        restore_disk(cluster, overridden_node)
        assert override_shards(cluster, intact_node), "the recovery does not finish"

        status, body = cluster.send(intact_node, "POST", f"{POINTS}/count", {"shard_key": TENANT})
        if status == 200:
            assert json.loads(body)["result"]["count"] > 0, body
            return []
        assert status == 404, body
        create_tenant(cluster)
        item_count = len(cluster.read_items("c", TENANT, node=intact_node))
        return [f"the tenant gets 404, and another creation shows {item_count} items"]


run_check(find_problems)
