"""An upsert that refills an emptied tenant under its earlier Idempotency-Key gets 200 and stores nothing.

`DELETE R/tenants/{name}` sets no deletion mark without explicit tenants, so the shard repeats its first
answer. The control deletes and creates the shard key instead, and the upsert then gets 409.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

COLLECTION, TENANT, ITEM_COUNT = "/collections/c", {"shard_key": "acme"}, 100


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c", sharding_method="custom")
        points = [{"id": point_id, "vector": [point_id, 1]} for point_id in range(ITEM_COUNT)]
        body, headers = TENANT | {"points": points}, {"Idempotency-Key": "batch-1"}
        cluster.call(0, "PUT", f"{COLLECTION}/points", body, headers)
        if IS_CONTROL:
            cluster.call(0, "POST", f"{COLLECTION}/shards/delete", TENANT)
            cluster.call(0, "PUT", f"{COLLECTION}/shards", TENANT)
        else:
            cluster.call(0, "DELETE", f"/raftvec{COLLECTION}/tenants/acme")
        status, _ = cluster.send(0, "PUT", f"{COLLECTION}/points", body, headers)
        item_count = cluster.call(0, "POST", f"{COLLECTION}/points/count", TENANT)["count"]
        print(f"{status=}, {item_count=}")
        if status == 200 and item_count != ITEM_COUNT:
            return [f"the refill got 200, and the tenant has {item_count} of {ITEM_COUNT} items"]
        return []


run_script(find_violations)
