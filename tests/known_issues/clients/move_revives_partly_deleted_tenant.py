"""A move revives an explicit tenant that a count and the tenant list have reported as deleted.

The deletion applies on one of two shards and gets 504, here because of local routing. A count then gets 404
"has been deleted", and the tenant list omits it. After a move, its remaining items are returned again.
--control omits the move.
"""

import time

from harness import IS_CONTROL, Cluster, run_check

COLLECTION = "/collections/passages"
EXTENSIONS = "/raftvec" + COLLECTION
TENANT = {"shard_key": "acme"}
MOVE_DURATION_S = 4


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("passages", shard_count=2)
        cluster.call(0, "PUT", EXTENSIONS + "/tenant-policy", {"explicit": True})
        cluster.call(0, "PUT", COLLECTION + "/shards", TENANT | {"shards_number": 2})
        points = [{"id": item_id, "vector": [1, 0]} for item_id in range(40)]
        for node in cluster.nodes:
            cluster.call(node, "PUT", COLLECTION + "/points", TENANT | {"points": points})
        leader = cluster.find_leader("passages", "acme")
        status = cluster.send(
            leader, "POST", COLLECTION + "/shards/delete", TENANT, {"x-raftvec-routing": "local"}
        )[0]
        assert status == 504, f"the deletion got status={status}; expected 504"
        if cluster.send(0, "POST", COLLECTION + "/points/count", TENANT)[0] != 404:
            return []
        shard_keys = cluster.call(0, "GET", COLLECTION + "/shards")["shard_keys"]
        if not IS_CONTROL:
            cluster.send(0, "POST", EXTENSIONS + "/move-tenant", TENANT | {"shard_indexes": [0]})
        time.sleep(MOVE_DURATION_S)
        status, text, _ = cluster.send(0, "POST", COLLECTION + "/points/count", TENANT)
        return (
            []
            if status == 404
            else [f"after 404 and shard_keys={shard_keys}, a count gets {status}: {text[:24]}"]
        )


run_check(find_violations)
