"""A tenant moves, and is deleted and created. A refill under its earlier key gets 200 and stores nothing.

The shard of the earlier layout has the first result, and does not know of the creation. The control
leaves out the move, and the upsert then gets 409.
"""

from harness.cluster import Cluster
from harness.move_support import C, create_tenant_collection, get_layouts, move_tenant
from harness.script import IS_CONTROL, run_script

TENANT, ITEM_COUNT = {"shard_key": "acme"}, 100


def find_violations():
    with Cluster() as cluster:
        create_tenant_collection(cluster, {"size": 2, "distance": "Dot"}, 2)
        cluster.call(0, "PUT", f"{C}/shards", TENANT | {"shards_number": 1})
        points = [{"id": point_id, "vector": [point_id, 1]} for point_id in range(ITEM_COUNT)]
        body, headers = TENANT | {"points": points}, {"Idempotency-Key": "batch-1"}
        cluster.call(0, "PUT", f"{C}/points", body, headers)
        if not IS_CONTROL:
            [shard_index] = get_layouts(cluster)["acme"]["shard_indexes"]
            move_tenant(cluster, "acme", [1 - shard_index])
        cluster.call(0, "POST", f"{C}/shards/delete", TENANT)
        cluster.call(0, "PUT", f"{C}/shards", TENANT)
        status, _ = cluster.send(0, "PUT", f"{C}/points", body, headers)
        item_count = cluster.call(0, "POST", f"{C}/points/count", TENANT)["count"]
        print(f"{status=}, {item_count=}")
        if status == 200 and item_count != ITEM_COUNT:
            return [f"the refill got 200, and the tenant has {item_count} of {ITEM_COUNT} items"]
        return []


run_script(find_violations)
