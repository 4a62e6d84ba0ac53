"""A deleted explicit tenant that is created with shards_number=1 keeps its four shards.

Promise: docs/http-api.md: creating it again with another number of shards starts a move.
Trigger: create a tenant with shards_number=4, delete it, and create it with shards_number=1.
Cause: create_shard_key sends a declaration only if shards_number >= 2.
--control requests shards_number=2. It imports the harness of tests/known_issues/clients.
"""

import time

from harness import IS_CONTROL, Cluster, run_check, wait_until

SHARDS_PATH, EXTENSION_PATH = "/collections/c/shards", "/raftvec/collections/c"


def find_violations() -> list[str]:
    with Cluster(node_count=1) as cluster:
        wait_until(lambda: cluster.call(0, "GET", "/raftvec/cluster").get("cluster_version") == 3)
        cluster.create_collection("c", shard_count=4)
        cluster.call(0, "PUT", f"{EXTENSION_PATH}/tenant-policy", {"explicit": True})
        scope, expected_count = {"shard_key": "a"}, 2 if IS_CONTROL else 1
        cluster.call(0, "PUT", SHARDS_PATH, scope | {"shards_number": 4})
        cluster.call(0, "POST", f"{SHARDS_PATH}/delete", scope)
        cluster.call(0, "PUT", SHARDS_PATH, scope | {"shards_number": expected_count})
        for _ in range(20):
            layout = cluster.call(0, "GET", f"{EXTENSION_PATH}/layouts")["tenants"][0]
            if len(layout["shard_indexes"]) == expected_count:
                return []
            time.sleep(1)
        return [f"{expected_count=}, but the layout is {layout}"]


run_check(find_violations)
