"""The recovery after `force-rejoin` copies the rows of a tenant whose deletion an intact shard holds.

Promises: "Deleted items never reappear"; docs/guarantees.md: "`force-rejoin` keeps what a reachable replica holds".
Trigger: n0 stops. Each tenant leaves n0's shard and is deleted. Then n0's peers lose their disks.
- `recreated` moves to its intact home shard, is deleted there, and is created again with two shards.
- `split` is split over an intact and a damaged shard, is deleted, and is created again after the override.
`--control` creates `recreated` again with one shard, and splits `split` over two intact shards.
"""

import time

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until
from override_setup import (
    ROUTES,
    create_collection,
    find_tenant,
    get_layout,
    move_tenant,
    override_shards,
    upsert_items,
)


def find_problems():
    with Cluster(6) as cluster:
        voters, damaged, intact = create_collection(cluster)
        node = next(node for node in cluster.nodes if node not in voters)
        home = next(index for index in intact if (index + 1) % 6 in damaged)
        other_home = next(index for index in intact if index != home)
        source = next(index for index in damaged if index != (home + 1) % 6)
        tenants = {
            "recreated": find_tenant(cluster, home),
            "split": find_tenant(cluster, other_home),
        }
        for tenant in tenants.values():
            upsert_items(cluster, tenant, range(200), "deleted", 0)
            move_tenant(cluster, tenant, [source], 0)
        cluster.call("PUT", f"{ROUTES}/tenant-policy", {"explicit": True})
        time.sleep(2)
        cluster.stop_node(voters[0])
        move_tenant(cluster, tenants["recreated"], [home], node)
        move_tenant(
            cluster, tenants["split"], [other_home, home if IS_CONTROL else (home + 1) % 6], node
        )
        for tenant in tenants.values():
            cluster.call("DELETE", f"{ROUTES}/tenants/{tenant}", node=node)

        def create_tenant(name, shard_count):
            body = {"shard_key": tenants[name], "shards_number": shard_count}
            cluster.call("PUT", "/collections/c/shards", body, node=node)
            wait_until(
                lambda: get_layout(cluster, tenants[name], node)["move"]["state"] == "finished"
            )

        create_tenant("recreated", 1 if IS_CONTROL else 2)
        assert not cluster.read_items("c", tenants["recreated"], node=node)
        override_shards(cluster, voters, node)
        print(
            "count of split:",
            cluster.send(
                node, "POST", "/collections/c/points/count", {"shard_key": tenants["split"]}
            ),
        )
        print(
            "tenants:",
            [
                (t["name"], t["item_count"])
                for t in cluster.call("GET", f"{ROUTES}/tenants", node=node)["tenants"]
                if t["name"] in tenants.values()
            ],
            tenants,
        )
        create_tenant("split", 2)
        counts = {
            name: len(cluster.read_items("c", tenant, node=node))
            for name, tenant in tenants.items()
        }
        return [
            f"{name}: {count} of 200 deleted items are back"
            for name, count in counts.items()
            if count
        ]


run_check(find_problems)
