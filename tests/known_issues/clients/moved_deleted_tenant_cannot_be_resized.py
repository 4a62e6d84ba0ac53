"""A deleted explicit tenant that was moved off its home shard cannot be created with shards_number=2.

The home shard has no record of the deletion. --control moves the tenant to its home shard.
"""

from harness import IS_CONTROL, Cluster, run_check, wait_until

SHARDS_PATH, EXTENSION_PATH = "/collections/c/shards", "/raftvec/collections/c"


def find_violations() -> list[str]:
    with Cluster(node_count=1) as cluster:

        def get_layout():
            return cluster.call(0, "GET", f"{EXTENSION_PATH}/layouts")["tenants"][0]

        wait_until(lambda: cluster.call(0, "GET", "/raftvec/cluster").get("cluster_version") == 3)
        cluster.create_collection("c", shard_count=2)
        cluster.call(0, "PUT", f"{EXTENSION_PATH}/tenant-policy", {"explicit": True})
        scope = {"shard_key": "a"}
        cluster.call(0, "PUT", SHARDS_PATH, scope)
        [home_shard] = get_layout()["shard_indexes"]
        targets = {"shard_indexes": [home_shard if IS_CONTROL else 1 - home_shard]}
        cluster.call(0, "POST", f"{EXTENSION_PATH}/move-tenant", scope | targets)
        wait_until(lambda: get_layout()["move"]["state"] == "finished")
        cluster.call(0, "POST", f"{SHARDS_PATH}/delete", scope)
        status, text, _ = cluster.send(0, "PUT", SHARDS_PATH, scope | {"shards_number": 2})
        return [] if status == 200 else [f"the creation got status={status}: {text}"]


run_check(find_violations)
